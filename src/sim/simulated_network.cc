#include "sim/simulated_network.h"

#include <utility>

#include "base/lifetime.h"
#include "sim/simulated_connection.h"

namespace kobalt {
namespace {

constexpr Duration kHandshakeRetryInterval = std::chrono::milliseconds(200);

}  // namespace

class SimulatedNetwork::Acceptor final : public Listener {
 public:
  Acceptor(SimulatedNetwork& network, SimulatedLoop& loop, std::string address,
           Network::AcceptHandler handler)
      : network_(network),
        loop_(loop),
        address_(std::move(address)),
        handler_(std::move(handler)) {}
  Acceptor(const Acceptor&) = delete;
  Acceptor& operator=(const Acceptor&) = delete;
  ~Acceptor() override { network_.bindings_[address_].acceptor = nullptr; }

  [[nodiscard]] std::string get_address() const override { return address_; }

  void accept_connection(SimulatedConnection& connection) {
    loop_.schedule_event(Duration::zero(),
                         lifetime_.guard([this, host = connection.get_client_host(),
                                          stream = connection.open_server_stream(loop_)]() mutable {
                           network_.connecting_host_ = host;
                           handler_(std::move(stream));
                         }));
  }

 private:
  SimulatedNetwork& network_;
  SimulatedLoop& loop_;
  std::string address_;
  Network::AcceptHandler handler_;
  Lifetime lifetime_;
};

class SimulatedNetwork::Endpoint final : public Network {
 public:
  Endpoint(SimulatedNetwork& network, SimulatedLoop& loop, HostIndex host)
      : network_(network), loop_(loop), host_(host) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override {
    std::string bound_address = address;
    if (bound_address.ends_with(":0")) {
      bound_address.pop_back();
      bound_address += std::to_string(network_.next_ephemeral_port_++);
    }
    Binding& binding = network_.bindings_[bound_address];
    if (binding.acceptor != nullptr) {
      return make_error(ErrorCode::kAlreadyExists, "address {} is in use", bound_address);
    }
    auto acceptor = std::make_unique<Acceptor>(network_, loop_, bound_address, std::move(handler));
    binding = {host_, acceptor.get()};
    return acceptor;
  }

  std::unique_ptr<Stream> connect(const std::string& address) override {
    return network_.open_connection(loop_, host_, address);
  }

 private:
  SimulatedNetwork& network_;
  SimulatedLoop& loop_;
  HostIndex host_;
};

std::unique_ptr<Network> SimulatedNetwork::create_endpoint(SimulatedLoop& loop,
                                                           const std::string& host) {
  return std::make_unique<Endpoint>(*this, loop, get_host_index(host));
}

void SimulatedNetwork::set_link_blocked(const std::string& source_host,
                                        const std::string& destination_host, bool is_blocked) {
  record_blocked_links();
  const std::pair link{get_host_index(source_host), get_host_index(destination_host)};
  if (is_blocked) {
    topology_.blocked_links.insert(link);
  } else {
    topology_.blocked_links.erase(link);
    resume_deliveries();
  }
}

void SimulatedNetwork::set_host_isolated(const std::string& host, bool is_isolated) {
  record_blocked_links();
  const HostIndex index = get_host_index(host);
  for (HostIndex other = 0; other < host_indexes_.size(); ++other) {
    for (const auto& link : {std::pair{index, other}, std::pair{other, index}}) {
      if (is_isolated && other != index) {
        topology_.blocked_links.insert(link);
      } else {
        topology_.blocked_links.erase(link);
      }
    }
  }
  resume_deliveries();
}

void SimulatedNetwork::unblock_all_links() {
  record_blocked_links();
  topology_.impairments.clear();
  topology_.blocked_links.clear();
  resume_deliveries();
}

void SimulatedNetwork::set_host_powered_off(const std::string& host, bool is_powered_off) {
  if (is_powered_off) {
    topology_.powered_off_hosts.insert(get_host_index(host));
  } else if (topology_.powered_off_hosts.erase(get_host_index(host)) != 0) {
    resume_deliveries();
  }
}

void SimulatedNetwork::reset_connections(const std::string& host, double probability) {
  const HostIndex index = get_host_index(host);
  record_host_disruption(index);
  for (const auto& connection : list_connections()) {
    if (connection->has_host(index) && scheduler_.get_random().generate_bool(probability)) {
      connection->reset_sockets();
    }
  }
}

void SimulatedNetwork::forget_connections(const std::string& host) {
  const HostIndex index = get_host_index(host);
  record_host_disruption(index);
  for (const auto& connection : list_connections()) {
    if (connection->has_host(index)) {
      connection->forget_connection();
    }
  }
}

bool SimulatedNetwork::has_forgotten_connection(const std::string& first_host,
                                                const std::string& second_host) {
  const HostIndex first = get_host_index(first_host);
  const HostIndex second = get_host_index(second_host);
  return std::ranges::any_of(list_connections(), [=](const auto& connection) {
    return connection->has_host(first) && connection->has_host(second) &&
           connection->is_forgotten();
  });
}

Duration SimulatedNetwork::get_disruption_time(const std::string& first_host,
                                               const std::string& second_host) {
  const HostIndex first = get_host_index(first_host);
  const HostIndex second = get_host_index(second_host);
  // A disruption between a host and itself concerns all of its requests.
  return topology_.is_reachable(first, second) && topology_.is_reachable(second, first)
             ? std::max<Duration>({topology_.disruption_times[std::minmax(first, second)],
                                   topology_.disruption_times[{first, first}]})
             : scheduler_.get_time();
}

void SimulatedNetwork::record_blocked_links() {
  for (const auto& [source, destination] : topology_.blocked_links) {
    topology_.record_disruption(source, destination, scheduler_.get_time());
  }
}

void SimulatedNetwork::record_host_disruption(HostIndex index) {
  for (HostIndex other = 0; other < host_indexes_.size(); ++other) {
    topology_.record_disruption(index, other, scheduler_.get_time());
  }
}

HostIndex SimulatedNetwork::get_host_index(const std::string& host) {
  return host_indexes_.try_emplace(host, host_indexes_.size()).first->second;
}

std::unique_ptr<Stream> SimulatedNetwork::open_connection(SimulatedLoop& loop, HostIndex host,
                                                          const std::string& address) {
  const auto binding = bindings_.find(address);
  const bool is_known = binding != bindings_.end();
  auto connection = std::make_shared<SimulatedConnection>(scheduler_, topology_, host,
                                                          is_known ? binding->second.host : host);
  connections_.push_back(connection);
  std::unique_ptr<Stream> stream = connection->open_client_stream(loop);
  if (is_known) {
    attempt_handshake(std::move(connection), address,
                      scheduler_.get_random().generate_duration(
                          topology_.conditions.minimum_delay, topology_.conditions.maximum_delay));
  } else {
    connection->reset_sockets();
  }
  return stream;
}

void SimulatedNetwork::attempt_handshake(std::shared_ptr<SimulatedConnection> connection,
                                         std::string address, Duration delay) {
  scheduler_.schedule_event(
      delay, [this, connection = std::move(connection), address = std::move(address)]() mutable {
        if (!connection->has_open_client()) {
          return;
        }
        if (!connection->can_complete_handshake()) {
          attempt_handshake(std::move(connection), std::move(address), kHandshakeRetryInterval);
        } else if (Acceptor* acceptor = bindings_[address].acceptor) {
          acceptor->accept_connection(*connection);
        } else {
          connection->reset_sockets();
        }
      });
}

const std::string& SimulatedNetwork::get_connecting_host() const {
  return std::ranges::find_if(
             host_indexes_, [this](const auto& entry) { return entry.second == connecting_host_; })
      ->first;
}

std::vector<std::shared_ptr<SimulatedConnection>> SimulatedNetwork::list_connections() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  return {connections_.begin(), connections_.end()};
}

void SimulatedNetwork::resume_deliveries() {
  for (const auto& connection : list_connections()) {
    connection->resume_deliveries();
  }
}

}  // namespace kobalt
