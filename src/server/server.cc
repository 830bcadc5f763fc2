#include "server/server.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "protocol/messages/monitor_methods.h"
#include "server/server_metrics.h"

namespace kobalt {
namespace {

/// Longer than a registration takes, which may wait for the next epoch.
constexpr Duration kResumptionDelay = std::chrono::milliseconds(2500);
constexpr Duration kStopTimeout = std::chrono::seconds(3);
constexpr Duration kReleaseTimeout = std::chrono::seconds(2);
constexpr Duration kReleasePollInterval = std::chrono::milliseconds(1);

}  // namespace

Server::Server(const RpcContext& context, ServerOptions options)
    : context_(context),
      options_(std::move(options)),
      recorder_(context.loop.get_time()),
      monitors_(context_, options_.monitor_addresses),
      disks_(context.loop, context.cluster_id, options_, view_, [this] { handle_disk_change(); }),
      startup_guard_(context_, options_, monitors_, disks_),
      uploader_(context.loop, options_.server_id, disks_.get_disks(), monitors_, view_),
      commit_voter_(context.loop, options_.server_id, disks_.get_disks(), monitors_, view_,
                    uploader_),
      registrar_(context.loop, options_, disks_, monitors_, view_, uploader_,
                 [this](const auto& registration) { handle_registration(registration); }),
      journal_(context.loop, options_.view_file.get(), view_),
      resumer_(context.loop, options_, disks_, monitors_, view_, journal_,
               std::bind_front(&Server::handle_resumption, this)),
      link_prober_(context_, monitors_, options_.monitor_addresses,
                   [this](proto::LinkReport& report) {
                     report.set_server_id(options_.server_id);
                     if (host_) {
                       host_->add_suspect_peers(report);
                     }
                   }),
      exit_timer_(context.loop) {
  // A simulated earlier release decodes a peer's later version, which no connection negotiates.
  view_.call_at_each_upgrade([this](ClusterVersion version) {
    monitors_.ignore_outdated_monitors(std::min(version, context_.version));
  });
}

void Server::start_server(Callback<void> exit_callback) {
  exit_callback_ = std::move(exit_callback);
  registrar_.set_opening_handler([this] {
    resumer_.schedule_resumption(disks_.is_ownership_unconfirmed() ? Duration() : kResumptionDelay);
  });
  startup_guard_.wait_until_exclusive([this] { return resumer_.is_independent_of_monitors(); },
                                      [this](const Result<void>& result) {
                                        result ? registrar_.request_registration()
                                               : exit_server(result);
                                      });
}

void Server::stop_server() {
  if (is_exiting_ || !host_ || registrar_.is_registering()) {
    exit_server({});
    return;
  }
  is_exiting_ = true;
  const proto::StopServerRequest request = host_->build_stop_request();
  const bool is_recovering = host_->is_recovering();
  host_.reset();
  if (!journal_.has_content()) {
    report_stop(request, is_recovering);
    return;
  }
  // Rule R15: a stop may be recorded without a reply, and the next process could not resume then.
  proto::StopServerRequest probe = request;
  probe.set_is_probe(true);
  monitors_.call_method(
      kStopServer, probe, kStopTimeout, [=, this](const Result<proto::Empty>& reply) {
        reply ? report_stop(request, is_recovering) : exit_unrecorded(reply.error());
      });
}

void Server::exit_unrecorded(const Error& error) {
  spdlog::warn("the next start will recover, because no monitor recorded the stop: {}",
               error.message);
  exit_callback_({});
}

void Server::report_stop(proto::StopServerRequest request, bool is_recovering) {
  journal_.record_stop();
  // Its next start must continue the recovery, so only the disks' final positions are recorded.
  if (is_recovering && !view_.is_enabled(Feature::kStoppedDisks)) {
    exit_timer_.start({}, [this, request] { release_disks(request); });
    return;
  }
  request.set_is_recovering(is_recovering && !is_mutated("r10_recovering_stop_is_clean"));
  monitors_.call_method(kStopServer, request, kStopTimeout,
                        [this, request](const Result<proto::Empty>& reply) {
                          reply ? release_disks(request) : exit_unrecorded(reply.error());
                        });
}

void Server::release_disks(const proto::StopServerRequest& request) {
  view_.is_enabled(Feature::kAwaitedMembers)
      ? close_disks(request, context_.loop.get_time() + kReleaseTimeout)
      : exit_callback_({});
}

void Server::close_disks(proto::StopServerRequest request, TimePoint deadline) {
  if (disks_.close_permanently()) {
    request.set_are_disks_released(true);
    monitors_.call_method(kStopServer, request, kReleaseTimeout,
                          [this](const Result<proto::Empty>& /*reply*/) { exit_callback_({}); });
  } else if (context_.loop.get_time() < deadline) {
    exit_timer_.start(kReleasePollInterval, [=, this] { close_disks(request, deadline); });
  } else {
    exit_callback_({});
  }
}

std::string Server::format_metrics() const {
  MetricsWriter writer;
  writer.add_gauge("kobalt_server_serving", "1 while the server is registered and serves.",
                   host_ && !is_exiting_ ? 1 : 0);
  writer.add_gauge("kobalt_server_epoch", "The epoch of the server's map.", view_.get_epoch());
  write_traffic_metrics(writer, counters_, recorder_);
  write_disk_metrics(writer, disks_);
  return writer.get_text();
}

void Server::handle_registration(const Result<RegisteredIncarnation>& registration) {
  if (is_exiting_) {
    return;
  }
  if (!registration) {
    exit_server(forward_error(registration));
    return;
  }
  resumer_.cancel_resumption();
  journal_.record_registration(disks_.get_registration());
  host_ ? host_->follow_registration(registration->incarnation) : start_host(*registration);
}

void Server::handle_resumption(const proto::Registration& registration) {
  registrar_.record_resumption();
  journal_.record_registration(registration);
  start_host({registration.incarnation(), /*was_stopped_cleanly=*/false});
}

void Server::start_host(const RegisteredIncarnation& registration) {
  host_ = std::make_unique<ReplicaHost>(
      ReplicaHost::Environment{context_, options_, disks_, registrar_, monitors_, uploader_, view_,
                               counters_, recorder_},
      registration, [this](const Error& error) { exit_server(tl::unexpected(error)); });
  startup_guard_.release_address();
  if (Result<void> started = host_->start_serving(); !started) {
    exit_server(std::move(started));
  }
}

void Server::handle_disk_change() {
  if (const DiskList lost = select_disks(disks_.get_disks(), &Disk::is_taken_over); !lost.empty()) {
    exit_server(make_error(ErrorCode::kInUse,
                           "another machine has taken over disk {} as server_id={}",
                           lost.front()->get_path(), options_.server_id));
  }
  if (host_) {
    host_->follow_disks();
  }
  if (host_ && !is_exiting_ && !registrar_.is_registering() && disks_.needs_registration()) {
    registrar_.update_registration();
  }
}

void Server::exit_server(Result<void> result) {
  if (std::exchange(is_exiting_, true)) {
    return;
  }
  resumer_.cancel_resumption();
  // An eviction or a refusal must outlast the process. A start that fails on a path is neither.
  if (!result && (host_ || (disks_.is_ownership_unconfirmed() &&
                            result.error().code != ErrorCode::kUnavailable))) {
    journal_.discard_journal();
  }
  if (host_) {
    host_->stop_serving();
  }
  exit_timer_.start({}, [this, result = std::move(result)] {
    host_.reset();
    exit_callback_(result);
  });
}

}  // namespace kobalt
