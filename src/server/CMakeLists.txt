kobalt_add_schema(kobalt_server_schema)
target_link_libraries(kobalt_server_schema PUBLIC kobalt_schema)
kobalt_add_library(server DEPENDS kobalt_metrics kobalt_placement kobalt_security
                   kobalt_server_schema kobalt_storage TEST_DEPENDS kobalt_sim)
# Shared libraries refer to members of std::string. If libstdc++ came last, the linker would take
# those from unrelated objects of kobalt_deploy, together with etcd's client and its libraries.
kobalt_add_program(kobalt-server stdc++ kobalt_server kobalt_deploy)
kobalt_use_jemalloc(kobalt-server)
