# With CMAKE_UNITY_BUILD, the sources of one directory are compiled in batches. Most of a source's compile time goes into
# templates of nlohmann_json, fmt and the standard library, which a batch instantiates once (journal/test-time.md).

set(unity_batch_size 12)

# Regular expressions for the sources that are compiled separately.
set(separate_source_patterns
  # These compile the same headers for different instruction sets.
  "/(avx2|avx512|baseline)[a-z_]*"
  # It instantiates the serializer of std::optional, which logging/json_text.h specializes for the others.
  coordinator/metadata/etcd_client
  # These define a name in an anonymous namespace that another source of their directory also defines.
  circuit/qasm/operators
  circuit/states/gaussian_state
  cli/result_table
  compiler/symmetry/sum_symmetries
  "coordinator/runtime/(blob_streams|leader)"
  "coordinator/scheduler/(fair_share|night|random_schedule|scheduler)_test"
  coordinator/state/recovery_test
  "engine/.*run_state"
  forecast/job_forecaster
  partition/operator_forecast_test
  worker/file_maintainer
  "tests/engine/(gradient_differential|streamed_orbit|truncation)_test"
)

# Assigns the sources of `target` to batches.
function(assign_unity_groups target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(pattern ${separate_source_patterns})
    list(FILTER sources EXCLUDE REGEX "${pattern}\\.cc$")
  endforeach()
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME directory_name)
    list(LENGTH sources_of_${directory_name} source_index)
    list(APPEND sources_of_${directory_name} ${source})
    math(EXPR batch_index "${source_index} / ${unity_batch_size}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${directory_name}_${batch_index})
  endforeach()
endfunction()
