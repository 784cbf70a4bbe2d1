find_library(ZSTD_LIBRARY zstd REQUIRED)
add_component(coordinator LIBRARIES paulimesh_protocol paulimesh_storage paulimesh_job paulimesh_worker ${ZSTD_LIBRARY})
