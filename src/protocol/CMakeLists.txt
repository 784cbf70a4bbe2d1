find_library(ZSTD_LIBRARY zstd REQUIRED)
add_component(protocol LIBRARIES paulimesh_http paulimesh_logging ${ZSTD_LIBRARY})
