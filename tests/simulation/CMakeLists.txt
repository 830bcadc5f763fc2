kobalt_add_library(simulation DEPENDS kobalt_gateway kobalt_monitor kobalt_server kobalt_sim)
target_include_directories(kobalt_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
kobalt_add_program(kobalt-simulator kobalt_simulation)

add_test(NAME simulator_random COMMAND kobalt-simulator --seeds 3000)
add_test(NAME simulator_random_variants COMMAND kobalt-simulator --seeds 300
         --scenario random_snapshots random_full_disks random_unlimited_damage random_accepted_losses)
add_test(NAME simulator_long_outages COMMAND kobalt-simulator --seeds 200
         --scenario random_outdated_archives random_awaited_members random_long_power_cuts random_sites
                    random_monitor_outages random_conversions)
add_test(NAME simulator_overloads COMMAND kobalt-simulator --scenario random_overloads --seeds 20)
add_test(NAME simulator_directed COMMAND kobalt-simulator --scenario directed --seeds 20)
add_test(NAME simulator_determinism COMMAND kobalt-simulator --seeds 200 --check-determinism)
