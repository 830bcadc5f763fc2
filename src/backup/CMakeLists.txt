kobalt_add_schema(kobalt_backup_schema)
kobalt_add_library(backup
  DEPENDS kobalt_backup_schema kobalt_transfer Boost::headers PkgConfig::curl PkgConfig::zstd)
