kobalt_add_library(security
  DEPENDS kobalt_config kobalt_protocol nlohmann_json::nlohmann_json OpenSSL::SSL
          PkgConfig::gcrypt
  TEST_DEPENDS kobalt_sim)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(ipsec_library IPSec_MB REQUIRED)
  target_link_libraries(kobalt_security PUBLIC ${ipsec_library})
endif()
