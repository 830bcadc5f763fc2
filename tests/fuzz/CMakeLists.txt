# Each *_fuzzer.cc is a libFuzzer program in the fuzz preset; scripts/fuzz.sh runs them. The other
# presets only compile them.
add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS fuzzer_sources)
  get_filename_component(name ${source} NAME_WE)
  if(KOBALT_FUZZING)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE kobalt_backup kobalt_gateway kobalt_protocol kobalt_security
                                        kobalt_sim kobalt_storage)
  add_dependencies(fuzzers ${name})
endforeach()
