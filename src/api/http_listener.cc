#include "api/http_listener.h"

#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <tuple>

#include "api/responses.h"
#include "base/host_port.h"

namespace kobalt {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

/// After a failed accept, which usually means that the process has no free descriptor.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr unsigned kHttp11Version = 11;

/// Returns nothing if `error` is that of the connection, not of the request's syntax.
std::optional<HttpResponse> describe_parse_error(const error_code& error) {
  const auto make_response = [](HttpStatus status, std::string message) {
    return make_error_response({ErrorCode::kInvalidArgument, std::move(message)}, status);
  };
  if (error == http::error::header_limit) {
    return make_response(
        HttpStatus::request_header_fields_too_large,
        fmt::format("a request's header has at most {} bytes", HttpListener::kMaxHeaderBytes));
  }
  if (error == http::error::body_limit) {
    return make_response(
        HttpStatus::payload_too_large,
        fmt::format("a request's body has at most {} bytes", HttpListener::kMaxBodyBytes));
  }
  if (const error_code end_of_stream = http::error::end_of_stream;
      error != end_of_stream && error.category() == end_of_stream.category()) {
    return make_response(HttpStatus::bad_request,
                         "the request is not HTTP/1.x: " + error.message());
  }
  return std::nullopt;
}

}  // namespace

struct HttpListener::State {
  Handler handler;
  /// Null without TLS.
  std::shared_ptr<asio::ssl::context> tls_context;
  std::size_t connection_count = 0;
  std::uint64_t last_connection_id = 0;
  /// The connections that have had no successful response, by id.
  std::map<std::uint64_t, Connection*> unverified_connections;
  /// Its pending operations own the connections.
  asio::io_context context{1};
  tcp::acceptor acceptor{context};
  asio::steady_timer accept_timer{context};
  std::thread thread;
};

class HttpListener::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(State& state, tcp::socket socket)
      : state_(state),
        connection_id_(++state.last_connection_id),
        socket_(std::move(socket)),
        timer_(state.context) {
    ++state_.connection_count;
    state_.unverified_connections[connection_id_] = this;
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { close_socket(); }

  void start_serving() {
    error_code ignored;
    std::ignore = socket_.set_option(tcp::no_delay(true), ignored);
    if (state_.tls_context == nullptr) {
      read_request();
      return;
    }
    start_timeout();
    tls_stream_.emplace(socket_, *state_.tls_context)
        .async_handshake(asio::ssl::stream_base::server,
                         [self = shared_from_this()](const error_code& error) {
                           if (!error) {
                             self->read_request();
                           }
                         });
  }

  void close_socket() {
    const std::scoped_lock lock(socket_mutex_);
    if (error_code ignored; socket_.is_open()) {
      std::ignore = socket_.close(ignored);
      --state_.connection_count;
      state_.unverified_connections.erase(connection_id_);
    }
  }

 private:
  using Completion = std::function<void(const error_code&, std::size_t)>;

  bool is_abandoned() {
    const std::scoped_lock lock(socket_mutex_);
    pollfd request{.fd = socket_.native_handle(), .events = POLLRDHUP};
    return !socket_.is_open() || ::poll(&request, 1, 0) > 0;
  }

  Completion bind_step(void (Connection::*step)(const error_code&)) {
    return [self = shared_from_this(), step](const error_code& error, std::size_t /*size_bytes*/) {
      ((*self).*step)(error);
    };
  }

  void start_timeout() {
    timer_.expires_after(kTransferTimeout);
    timer_.async_wait([connection = weak_from_this()](const error_code& error) {
      if (const auto self = connection.lock(); self != nullptr && !error) {
        self->close_socket();
      }
    });
  }

  void read_request() {
    start_timeout();
    parser_.emplace().header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxBodyBytes);
    Completion completion = bind_step(&Connection::handle_header);
    tls_stream_ ? http::async_read_header(*tls_stream_, input_, *parser_, std::move(completion))
                : http::async_read_header(socket_, input_, *parser_, std::move(completion));
  }

  /// A client that sends `Expect: 100-continue` waits for an interim response before the body.
  void handle_header(const error_code& error) {
    if (error || parser_->is_done() || parser_->get().version() < kHttp11Version ||
        !boost::beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      read_body(error);
      return;
    }
    response_ = {http::status::continue_, kHttp11Version};
    write_response(bind_step(&Connection::read_body));
  }

  void read_body(const error_code& error) {
    if (error || parser_->is_done()) {
      handle_request(error);
      return;
    }
    Completion completion = bind_step(&Connection::handle_request);
    tls_stream_ ? http::async_read(*tls_stream_, input_, *parser_, std::move(completion))
                : http::async_read(socket_, input_, *parser_, std::move(completion));
  }

  void handle_request(const error_code& error) {
    timer_.cancel();
    is_persistent_ = !error && parser_->keep_alive();
    if (error) {
      if (std::optional<HttpResponse> response = describe_parse_error(error)) {
        send_response(std::move(*response));
      }
      return;
    }
    http::request<http::string_body>& request = parser_->get();
    state_.handler({std::string(request.method_string()), std::string(request.target()),
                    std::move(request.body()), std::string(request[http::field::authorization]),
                    std::string(request["Idempotency-Key"]), std::string(request[kSequenceHeader]),
                    [this] { return is_abandoned(); }},
                   [&context = state_.context, self = shared_from_this()](auto response) mutable {
                     // The move makes the listener's thread the one that destroys the connection.
                     asio::post(context, std::bind_front(&Connection::send_response,
                                                         std::move(self), std::move(response)));
                   });
  }

  void send_response(HttpResponse response) {
    if (http::to_status_class(response.status) == http::status_class::successful) {
      state_.unverified_connections.erase(connection_id_);
    }
    response_ = {};
    response_.result(response.status);
    response_.set(http::field::content_type, "application/json");
    response_.set(http::field::cache_control, "no-store");
    try {
      for (const auto& [name, value] : response.headers) {
        response_.set(name, value);
      }
    } catch (const std::length_error& error) {
      send_response(make_exception_response(error));
      return;
    }
    response_.keep_alive(is_persistent_);
    response_.content_length(response.body.size());
    if (parser_->get().method() != http::verb::head) {
      response_.body() = std::move(response.body);
    }
    start_timeout();
    write_response(bind_step(&Connection::finish_response));
  }

  void write_response(Completion completion) {
    tls_stream_ ? http::async_write(*tls_stream_, response_, std::move(completion))
                : http::async_write(socket_, response_, std::move(completion));
  }

  void finish_response(const error_code& error) {
    response_ = {};
    if (!error && is_persistent_) {
      read_request();
      return;
    }
    if (!error && tls_stream_) {
      // Without a close_notify alert, a client that reads to the end reports a truncation.
      tls_stream_->async_shutdown(
          [self = shared_from_this()](const error_code& /*error*/) { self->close_output(); });
      return;
    }
    close_output();
  }

  void close_output() {
    error_code shutdown_error;
    std::ignore = socket_.shutdown(tcp::socket::shutdown_send, shutdown_error);
    discard_input(shutdown_error);
  }

  /// The client closes first, so that unread input cannot reset the connection under the response.
  void discard_input(const error_code& error) {
    if (!error) {
      input_.clear();
      socket_.async_read_some(input_.prepare(kMaxHeaderBytes),
                              bind_step(&Connection::discard_input));
    }
  }

  State& state_;
  std::uint64_t connection_id_;
  /// Keeps the listener's thread from closing the socket while a worker polls it.
  std::mutex socket_mutex_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_stream_;
  asio::steady_timer timer_;
  boost::beast::flat_buffer input_{kMaxHeaderBytes + kMaxBodyBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  bool is_persistent_ = false;
};

HttpListener::HttpListener(Handler handler) : state_(std::make_unique<State>()) {
  state_->handler = std::move(handler);
}

HttpListener::~HttpListener() { stop_listening(); }

Result<void> HttpListener::load_identity(const std::filesystem::path& path) {
  auto tls_context = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13_server);
  try {
    tls_context->use_certificate_chain_file(path);
    tls_context->use_private_key_file(path, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot load {}: {}", path.string(), error.what());
  }
  asio::post(state_->context, [this, tls_context] { state_->tls_context = tls_context; });
  return {};
}

Result<std::uint16_t> HttpListener::listen(const std::string& address) {
  const std::optional<HostPort> parsed = parse_host_port(address);
  if (!parsed) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not HOST:PORT", address);
  }
  tcp::endpoint endpoint;
  try {
    tcp::resolver resolver(state_->context);
    endpoint = *resolver.resolve(parsed->host, std::to_string(parsed->port)).begin();
    state_->acceptor = tcp::acceptor(state_->context, endpoint);
    endpoint = state_->acceptor.local_endpoint();
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address,
                      error.code().message());
  }
  accept_connection();
  state_->thread = std::thread([this] { state_->context.run(); });
  return endpoint.port();
}

void HttpListener::stop_listening() {
  state_->context.stop();
  if (state_->thread.joinable()) {
    state_->thread.join();
  }
  error_code ignored;
  std::ignore = state_->acceptor.close(ignored);
}

void HttpListener::accept_connection() {
  state_->acceptor.async_accept([this](const error_code& error, tcp::socket socket) {
    if (error) {
      state_->accept_timer.expires_after(kAcceptRetryDelay);
      state_->accept_timer.async_wait([this](const error_code& /*error*/) { accept_connection(); });
      return;
    }
    std::make_shared<Connection>(*state_, std::move(socket))->start_serving();
    if (state_->connection_count > kMaxConnectionCount) {
      state_->unverified_connections.begin()->second->close_socket();
    }
    accept_connection();
  });
}

}  // namespace kobalt
