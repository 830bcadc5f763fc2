pkg_check_modules(nbd REQUIRED IMPORTED_TARGET libnbd)

kobalt_add_library(transfer DEPENDS kobalt_client kobalt_deploy PkgConfig::xxhash
  PkgConfig::nbd nlohmann_json::nlohmann_json)
