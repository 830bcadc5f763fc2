kobalt_add_schema(kobalt_schema)
kobalt_add_library(protocol DEPENDS kobalt_schema kobalt_io TEST_DEPENDS kobalt_sim)
target_compile_definitions(protocol_test PRIVATE
                           KOBALT_MESSAGES_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/messages"
                           KOBALT_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
