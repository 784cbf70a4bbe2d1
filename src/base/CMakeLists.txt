find_package(Boost REQUIRED)
find_package(OpenSSL REQUIRED)
add_component(base LIBRARIES Boost::headers OpenSSL::Crypto)
