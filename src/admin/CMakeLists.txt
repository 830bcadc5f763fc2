kobalt_add_library(admin
  DEPENDS kobalt_backup kobalt_dashboard kobalt_deploy kobalt_dev kobalt_loadgen kobalt_transfer
          nlohmann_json::nlohmann_json)
