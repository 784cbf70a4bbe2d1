cmake_minimum_required(VERSION 3.25)
project(paulimesh VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(PAULIMESH_BUILD_TESTS "Build the unit tests" ON)
set(PAULIMESH_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

# Contraction into fused multiply-adds would make results depend on the instruction set.
add_compile_options(-Wall -Wextra -ffp-contract=off -fno-math-errno -fno-trapping-math)
# GCC 12 gives false warnings of this kind for std::string assignments.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(PAULIMESH_SANITIZERS)
  add_compile_options(-fsanitize=${PAULIMESH_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PAULIMESH_SANITIZERS})
endif()

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
if(PAULIMESH_BUILD_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

# Defines the library paulimesh_NAME from the sources in the current directory, and NAME_test from its *_test.cc files.
function(add_component name)
  cmake_parse_arguments(ARG "" "" "LIBRARIES;TEST_LIBRARIES" ${ARGN})
  # A component that is not in the tree yet is left out of the link.
  list(TRANSFORM ARG_LIBRARIES REPLACE "^(paulimesh_.*)$" "$<TARGET_NAME_IF_EXISTS:\\1>")
  list(TRANSFORM ARG_TEST_LIBRARIES REPLACE "^(paulimesh_.*)$" "$<TARGET_NAME_IF_EXISTS:\\1>")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzz|/main)\\.cc$")
  add_library(paulimesh_${name} STATIC ${sources})
  target_include_directories(paulimesh_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(paulimesh_${name} PUBLIC fmt::fmt-header-only Threads::Threads ${ARG_LIBRARIES})
  if(PAULIMESH_BUILD_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE paulimesh_${name} GTest::gmock GTest::gtest_main ${ARG_TEST_LIBRARIES})
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(component_file ${component_files})
  get_filename_component(component_directory ${component_file} DIRECTORY)
  add_subdirectory(${component_directory})
endforeach()

include(packaging/install.cmake)
