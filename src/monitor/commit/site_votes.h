#pragma once

#include <span>
#include <vector>

#include "placement/topology.h"

namespace kobalt {

/// Returns the voters that must not count toward a majority, so that the other sites keep one when
/// the largest is lost. Empty for fewer than three sites, where no choice survives both losses.
/// `voter_ids` are in the order of preference, and the result is sorted.
std::vector<ServerId> select_uncounted_voters(const Topology& topology,
                                              std::span<const ServerId> voter_ids);

}  // namespace kobalt
