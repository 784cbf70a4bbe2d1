find_package(Boost REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)
add_component(engine LIBRARIES paulimesh_partition paulimesh_compiler paulimesh_pauli Boost::headers
              nlohmann_json::nlohmann_json ${ZSTD_LIBRARY})
target_compile_definitions(paulimesh_engine PRIVATE XXH_INLINE_ALL)
