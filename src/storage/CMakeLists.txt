find_library(ZSTD_LIBRARY zstd REQUIRED)
add_component(storage LIBRARIES paulimesh_net paulimesh_protocol ${ZSTD_LIBRARY})
