file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(propagation_test ${sources})
target_link_libraries(propagation_test PRIVATE paulimesh_reference GTest::gmock GTest::gtest_main)

# Under the sanitizers the suite is the longest, so its parts run in parallel.
foreach(shard RANGE 22)
  add_test(NAME propagation_${shard} COMMAND propagation_test)
  set_tests_properties(propagation_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=23;GTEST_SHARD_INDEX=${shard}")
endforeach()
