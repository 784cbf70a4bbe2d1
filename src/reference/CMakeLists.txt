if(PAULIMESH_BUILD_TESTS)
  add_component(reference
                LIBRARIES paulimesh_engine paulimesh_partition paulimesh_compiler paulimesh_circuit GTest::gtest)
  # Under the sanitizers the suite is the longest, so its parts run in parallel.
  set_tests_properties(reference PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=0")
  foreach(shard RANGE 1 5)
    add_test(NAME reference_${shard} COMMAND reference_test)
    set_tests_properties(reference_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=${shard}")
  endforeach()
  foreach(benchmark compile_benchmark partition_benchmark roofline_benchmark skew_benchmark)
    add_executable(${benchmark} ${benchmark}/main.cc)
    target_link_libraries(${benchmark} PRIVATE paulimesh_reference)
  endforeach()
endif()
