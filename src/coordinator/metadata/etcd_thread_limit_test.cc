#include <gmock/gmock.h>
#include <pthread.h>

#include "coordinator/metadata/etcd_client.h"

// A sanitizer changes the stack sizes.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace paulimesh {
namespace {

// The lease's and the election's threads handle only EtcdError.
TEST(EtcdThreadLimitTest, ACallWithoutAThreadThrowsEtcdError) {
  ClusterConfig config;
  config.etcd_endpoints = {"http://127.0.0.1:1", "http://127.0.0.1:2"};  // No request is sent.
  EtcdClient client(config, std::chrono::milliseconds(10));
  pthread_attr_t previous_attributes;
  pthread_attr_t attributes;
  pthread_getattr_default_np(&previous_attributes);
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  const auto has_thread_error = testing::ThrowsMessage<EtcdError>(testing::HasSubstr("cannot start a thread"));
  EXPECT_THAT([&] { client.call_method("kv/range", {}); }, has_thread_error);
  EXPECT_THAT([&] { client.call_all_members("kv/range", {}); }, has_thread_error);
  pthread_setattr_default_np(&previous_attributes);
  pthread_attr_destroy(&previous_attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace
}  // namespace paulimesh
#endif
