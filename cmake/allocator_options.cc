// jemalloc reads this at startup. Without the background thread, an idle process would keep the
// memory that it has freed. Loops move between threads, so an arena per thread would only hold
// each one's peak separately. A sleeping thread never empties its cache, so that holds only small
// sizes.
// NOLINTNEXTLINE(*-avoid-non-const-global-variables): jemalloc declares it so.
[[gnu::visibility("default")]] const char* malloc_conf =
    "background_thread:true,max_background_threads:1,narenas:1,bin_shards:1-4096:4,dirty_decay_ms:"
    "1000,tcache_max:1024";
