#pragma once

namespace kobalt {

/// Makes fork wait while it exists. A background thread holds one while it uses a library that has
/// global locks, which a child would otherwise inherit in the locked state.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};

}  // namespace kobalt
