# paulimesh_other_release stands for an earlier release in the scripts that mix running releases. It is this executable
# with another `--version`, and with coordinators and workers of the previous arithmetic version.
set(version_header ${PROJECT_SOURCE_DIR}/src/circuit/model/job.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${version_header})
file(READ ${version_header} header_text)
string(REGEX REPLACE "(uint32_t kArithmeticVersion = [0-9]+);" "\\1 - 1;" changed_header_text "${header_text}")
if(changed_header_text STREQUAL header_text)
  message(FATAL_ERROR "${version_header} does not define kArithmeticVersion")
endif()
file(CONFIGURE OUTPUT include/circuit/model/job.h CONTENT "@changed_header_text@" @ONLY)

# These objects precede the libraries, so the linker takes none of the libraries' objects of the same sources.
get_target_property(coordinator_sources paulimesh_coordinator SOURCES)
add_executable(paulimesh_other_release EXCLUDE_FROM_ALL ${coordinator_sources})
assign_unity_groups(paulimesh_other_release)
target_sources(paulimesh_other_release PRIVATE
  ${PROJECT_SOURCE_DIR}/src/cli/main.cc ${PROJECT_SOURCE_DIR}/src/worker/worker_daemon.cc)
target_include_directories(paulimesh_other_release BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_compile_definitions(paulimesh_other_release PRIVATE PAULIMESH_VERSION="0.0.0" PAULIMESH_SOURCE_DIGEST="other")
target_compile_options(paulimesh_other_release PRIVATE -Og)
set_target_properties(paulimesh_other_release PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(paulimesh_other_release PRIVATE paulimesh_cli)
