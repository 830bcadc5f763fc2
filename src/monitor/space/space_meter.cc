#include "monitor/space/space_meter.h"

#include "base/concurrent.h"
#include "base/map_lookup.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/space_usage_methods.h"

namespace kobalt {
namespace {

/// A silent server is given up much earlier.
constexpr Duration kRequestTimeout = std::chrono::seconds(20);
/// Covers the time in which the servers report to a new leader.
constexpr int kMaxWaitCount = 10;
constexpr Duration kWaitInterval = std::chrono::milliseconds(200);
/// Bounds the replies that wait to be summed.
constexpr std::size_t kMaxRunningRequests = 32;
constexpr int kCacheFactor = 10;
constexpr Duration kMaxCacheDuration = std::chrono::seconds(10);

void add_reply(const proto::MeasureVolumesReply& reply, SpaceMeter::VolumeBytes& sum) {
  VolumeId volume_id = 0;
  for (int index = 0; index < std::min(reply.volume_id_deltas_size(), reply.block_counts_size());
       ++index) {
    volume_id += reply.volume_id_deltas(index);
    sum[volume_id] += reply.block_counts(index) * kBlockBytes;
  }
}

void add_reply(const proto::MeasureVolumesReply& reply, SpaceMeter::HighestLayers& layers) {
  VolumeId volume_id = 0;
  for (int index = 0; index < reply.volume_id_deltas_size(); ++index) {
    volume_id += reply.volume_id_deltas(index);
    LayerId& layer_id = layers[volume_id];
    layer_id = index < reply.highest_layer_ids_size()
                   ? std::max<LayerId>(layer_id, reply.highest_layer_ids(index))
                   : SpaceMeter::kUnknownLayer;
  }
}

void add_reply(const proto::MeasureExclusiveDataReply& reply, std::vector<std::uint64_t>& sum) {
  sum.resize(reply.block_counts_size());
  for (int index = 0; index < reply.block_counts_size(); ++index) {
    sum[index] += reply.block_counts(index) * kBlockBytes;
  }
}

}  // namespace

template <typename Request, typename Reply, typename Sum>
struct SpaceMeter::Survey {
  using ReplyType = Reply;
  using SumType = Sum;

  Method<Request, Reply> method;
  /// Without partitions.
  Request request;
  Callback<Sum> callback;
  int wait_count = 0;
  absl::btree_set<ServerId> failed_server_ids;
  /// These two belong to the present round.
  PartitionsByServer unasked_servers;
  std::shared_ptr<Sum> sum;
};

template <typename SurveyType>
void SpaceMeter::start_round(const std::shared_ptr<SurveyType>& survey) {
  Result<PartitionsByServer> assignment = assign_partitions(survey->failed_server_ids);
  if (!assignment && ++survey->wait_count > kMaxWaitCount) {
    survey->callback(forward_error(assignment));
    return;
  }
  if (!assignment) {
    context_.loop.start_timer(kWaitInterval,
                              lifetime_.guard([this, survey] { start_round(survey); }));
    return;
  }
  survey->unasked_servers = std::move(*assignment);
  survey->sum = std::make_shared<typename SurveyType::SumType>();
  run_concurrently(
      kMaxRunningRequests,
      [&](std::size_t, Callback<void> finish) { ask_next_server(survey, std::move(finish)); },
      [this, survey](const Result<void>& result) {
        if (result || result.error().code == ErrorCode::kFailedPrecondition) {
          survey->callback(result.map([&] { return std::move(*survey->sum); }));
        } else {
          start_round(survey);
        }
      });
}

template <typename SurveyType>
void SpaceMeter::ask_next_server(const std::shared_ptr<SurveyType>& survey,
                                 Callback<void> callback) {
  if (survey->unasked_servers.empty()) {
    callback({});
    return;
  }
  const auto node = survey->unasked_servers.extract(survey->unasked_servers.begin());
  const ServerId server_id = node.key();
  const ServerEntry* server = find_value(state_.get_map().servers, server_id);
  if (server == nullptr) {
    callback(make_error(ErrorCode::kNotFound, "server {} was removed", server_id));
    return;
  }
  auto request = survey->request;
  request.mutable_partition_ids()->Assign(node.mapped().begin(), node.mapped().end());
  auto handle_outcome = [this, survey, server_id,
                         callback = std::move(callback)](const Result<void>& outcome) mutable {
    if (outcome) {
      ask_next_server(survey, std::move(callback));
    } else if (outcome.error().code == ErrorCode::kUnsupported) {
      callback(make_error(ErrorCode::kFailedPrecondition,
                          "server {} runs a release that does not count its data", server_id));
    } else {
      survey->failed_server_ids.insert(server_id);
      callback(outcome);
    }
  };
  auto handle_reply = [this, survey,
                       finish = std::move(handle_outcome)](const Result<Message>& reply) mutable {
    if (reply) {
      add_in_background(*survey, std::string(to_string_view(reply->metadata)), std::move(finish));
    } else {
      finish(forward_error(reply));
    }
  };
  channels_.try_emplace(server->address, context_, server->address, RpcChannel::kMinSilenceTimeout)
      .first->second.send_request(survey->method.id, {to_byte_span(request.SerializeAsString())},
                                  kRequestTimeout, std::move(handle_reply));
}

template <typename SurveyType>
void SpaceMeter::add_in_background(const SurveyType& survey, std::string reply_bytes,
                                   Callback<void> callback) {
  auto outcome = std::make_shared<Result<void>>();
  background_tasks_.emplace_back(
      [outcome, sum = survey.sum, bytes = std::move(reply_bytes)] {
        *outcome = parse_control_message<typename SurveyType::ReplyType>({to_byte_span(bytes)})
                       .map([&](const auto& reply) { add_reply(reply, *sum); });
      },
      [outcome, callback = std::move(callback)]() mutable { callback(*outcome); });
  if (background_tasks_.size() == 1) {
    start_background_task();
  }
}

void SpaceMeter::start_background_task() {
  context_.loop.run_in_background(std::move(background_tasks_.front().first),
                                  lifetime_.guard([this] {
                                    Task completion = std::move(background_tasks_.front().second);
                                    background_tasks_.pop_front();
                                    if (!background_tasks_.empty()) {
                                      start_background_task();
                                    }
                                    completion();
                                  }));
}

void SpaceMeter::measure_volumes(Callback<std::shared_ptr<const VolumeBytes>> callback) {
  const TimePoint start_time = context_.loop.get_time();
  if (start_time < cache_expiry_time_) {
    callback(cached_volumes_);
    return;
  }
  volume_callbacks_.push_back(std::move(callback));
  if (volume_callbacks_.size() > 1) {
    return;
  }
  auto finish = [this, start_time](Result<VolumeBytes> volumes) {
    const auto result = volumes.map([&](VolumeBytes& sum) {
      const TimePoint now = context_.loop.get_time();
      cache_expiry_time_ = now + std::min(kCacheFactor * (now - start_time), kMaxCacheDuration);
      cached_volumes_ = std::make_shared<const VolumeBytes>(std::move(sum));
      return cached_volumes_;
    });
    for (auto& waiting_callback : std::exchange(volume_callbacks_, {})) {
      waiting_callback(result);
    }
  };
  using VolumeSurvey =
      Survey<proto::MeasureVolumesRequest, proto::MeasureVolumesReply, VolumeBytes>;
  start_round(std::make_shared<VolumeSurvey>(VolumeSurvey{kMeasureVolumes, {}, std::move(finish)}));
}

void SpaceMeter::measure_highest_layers(Callback<HighestLayers> callback) {
  proto::MeasureVolumesRequest request;
  request.set_needs_layers(true);
  using LayerSurvey =
      Survey<proto::MeasureVolumesRequest, proto::MeasureVolumesReply, HighestLayers>;
  start_round(
      std::make_shared<LayerSurvey>(LayerSurvey{kMeasureVolumes, request, std::move(callback)}));
}

void SpaceMeter::measure_exclusive_bytes(VolumeId volume_id, const std::vector<LayerSet>& views,
                                         Callback<std::vector<std::uint64_t>> callback) {
  using ByteCounts = std::vector<std::uint64_t>;
  proto::MeasureExclusiveDataRequest request;
  request.set_volume_id(volume_id);
  for (const LayerSet& view : views) {
    *request.add_views() = encode_layer_set(view);
  }
  auto finish = [view_count = views.size(),
                 callback = std::move(callback)](Result<ByteCounts> counts) mutable {
    // A cluster without three hosts has no replica to ask.
    if (counts) {
      counts->resize(view_count);
    }
    callback(std::move(counts));
  };
  using ExclusiveSurvey =
      Survey<proto::MeasureExclusiveDataRequest, proto::MeasureExclusiveDataReply, ByteCounts>;
  start_round(std::make_shared<ExclusiveSurvey>(
      ExclusiveSurvey{kMeasureExclusiveData, std::move(request), std::move(finish)}));
}

Result<SpaceMeter::PartitionsByServer> SpaceMeter::assign_partitions(
    const absl::btree_set<ServerId>& failed_server_ids) const {
  const std::vector<PartitionRow>& rows = state_.get_map().rows;
  PartitionsByServer assignment;
  for (PartitionId partition_id = 0; partition_id < rows.size(); ++partition_id) {
    const ServerSet& replicas = rows[partition_id].replicas;
    ServerId best_server_id = 0;
    CopyState best_state = CopyState::kRecovering;
    // The choice is stable, because a server recounts the partitions that it was not asked before.
    for (std::size_t index = 0; index < replicas.size(); ++index) {
      const ServerId server_id = replicas[(partition_id + index) % replicas.size()];
      const CopyState state = tracker_.get_copy_state(server_id, partition_id);
      if (state > best_state && !failed_server_ids.contains(server_id)) {
        best_server_id = server_id;
        best_state = state;
      }
    }
    if (best_server_id != 0) {
      assignment[best_server_id].push_back(partition_id);
    } else if (!replicas.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "no replica of partition_id={} can report its used space", partition_id);
    }
  }
  return assignment;
}

}  // namespace kobalt
