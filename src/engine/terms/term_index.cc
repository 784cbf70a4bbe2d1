#include "engine/terms/term_index.h"

namespace paulimesh {

void TermIndex::reset_buckets(uint64_t bucket_count, ThreadPool& pool) {
  region_ = MappedRegion();
  buckets_ = nullptr;
  bucket_count_ = 0;
  const size_t byte_count = bucket_count * sizeof(Bucket);
  reservation_.set_bytes(byte_count);
  if (bucket_count == 0) return;
  region_ = MappedRegion(byte_count, 0);
  pool.run_tasks((byte_count + kHugePageBytes - 1) / kHugePageBytes,
                 [&](size_t page, uint32_t) { region_.populate_range(page * kHugePageBytes, kHugePageBytes); });
  buckets_ = reinterpret_cast<Bucket*>(region_.get_address());
  bucket_count_ = bucket_count;
}

}  // namespace paulimesh
