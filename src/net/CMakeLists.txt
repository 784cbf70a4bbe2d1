find_package(OpenSSL REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
add_component(net LIBRARIES OpenSSL::SSL ${XXHASH_LIBRARY} TEST_LIBRARIES paulimesh_launcher)
