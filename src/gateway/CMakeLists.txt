pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

kobalt_add_schema(kobalt_gateway_schema)
target_link_libraries(kobalt_gateway_schema PUBLIC kobalt_schema)
kobalt_add_library(gateway
  DEPENDS kobalt_gateway_schema kobalt_client kobalt_security PkgConfig::xxhash Threads::Threads
  TEST_DEPENDS kobalt_sim)
kobalt_add_program(kobalt-gateway kobalt_gateway PkgConfig::systemd)
kobalt_use_jemalloc(kobalt-gateway)
