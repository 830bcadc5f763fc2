pkg_check_modules(nbd REQUIRED IMPORTED_TARGET libnbd)

kobalt_add_library(transfer DEPENDS kobalt_client kobalt_deploy PkgConfig::xxhash
  Boost::headers PkgConfig::nbd nlohmann_json::nlohmann_json)
