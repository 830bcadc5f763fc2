# The installed files, and the Debian package that scripts/package.sh makes from them.

set(programs kobalt kobalt-gateway kobalt-monitor kobalt-server)
set(man_sections 1 8 8 8)
foreach(program section IN ZIP_LISTS programs man_sections)
  set(man_page ${CMAKE_CURRENT_BINARY_DIR}/${program}.${section}.gz)
  add_custom_command(
    OUTPUT ${man_page}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate_man_page.sh $<TARGET_FILE:${program}> ${section}
            ${PROJECT_VERSION} ${man_page}
    DEPENDS ${program} completion.bash generate_man_page.sh)
  list(APPEND man_pages ${man_page})
  install(FILES ${man_page} DESTINATION share/man/man${section})
endforeach()
add_custom_target(installed_files ALL DEPENDS libkobalt ${man_pages})

configure_file(kobalt.pc.in kobalt.pc @ONLY)
install(TARGETS ${programs} libkobalt RUNTIME DESTINATION bin LIBRARY DESTINATION lib)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/kobalt.pc DESTINATION lib/pkgconfig)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ DESTINATION include)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY udev/ DESTINATION lib/udev/rules.d)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME kobalt)
install(FILES prometheus/kobalt.rules.yml grafana/kobalt.dashboard.json DESTINATION share/kobalt)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION share/doc/kobalt)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
              ${PROJECT_SOURCE_DIR}/KNOWN_ISSUES.md DESTINATION share/doc/kobalt)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Kobalt project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Scale-out replicated block store")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Turns the local disks of many servers into one pool of replicated virtual disks.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, passwd")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, libvirt-clients, qemu-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
include(CPack)
