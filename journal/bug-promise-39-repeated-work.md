# PROMISE-39: an overload can repeat over 5% of the work (open)

- **Found by** the simulator.
- **How it showed.** At commit da618f9, about 1% of some 900 seeds of `recover_from_overload` repeated 5.3 to 8.1% of the work.
- **Cause.** Most extra reads follow a data reply from a replica that is behind in its writes;
  [HANG-2](bug-hang-2-overload-collapse.md) has the counts.
- **Why it stays.** No fix was tried. It would change which replica every read asks, on which the no-stall rule depends.
- **Test.** `test_scenario_keeps_its_limit`, an expected failure.
