#include "engine/streaming/bucket_term_set.h"

#include <algorithm>
#include <atomic>
#include <optional>

#include "engine/streaming/bucket_rewriter.h"
#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

class BucketTermMove final : public TermMove {
 public:
  BucketTermMove(WorkerOperator& state, BucketedTerms& buckets)
      : state_(state), context_(state.context), buckets_(buckets) {
    state.table->drop_index();
    slot_count_ = state.table->get_store().get_blocks().size() * kBlockSize;
  }

  [[nodiscard]] uint64_t get_slot_count() const override { return slot_count_; }

  std::vector<uint64_t> estimate_owned_counts() override {
    const size_t stride = buckets_.get_term_count() / (kOwnerSampleBlockCount * kBlockSize) + 1;
    std::vector<uint64_t> counts(context_.workers.get_size());
    const auto count_term = [&](const PackedKey& key, const double* /*columns*/, uint32_t thread_index) {
      std::atomic_ref(counts.at(find_key_owner(key, thread_index))) += stride;
    };
    buckets_.visit_terms(count_term, 1 / static_cast<double>(stride));
    return counts;
  }

  void extract_terms(uint32_t batch_index, uint32_t batch_count, const SectionSink& sink) override {
    struct alignas(kCacheLineBytes) ThreadSections {
      std::vector<std::string> sections;
      uint64_t term_count = 0;
    };
    BucketRewriter& rewriter = prepare_rewriter();
    const RecordCodec codec(state_.format, state_.layout.get_column_count());
    std::vector<ThreadSections> outputs(context_.pool.get_thread_count(),
                                        {std::vector<std::string>(context_.workers.get_size())});
    const auto flush_sections = [&](ThreadSections& output) {
      sink(output.sections, std::exchange(output.term_count, 0));
      for (std::string& section : output.sections) section = std::string();
    };
    const auto route_term = [&](const PackedKey& key, const double* columns, uint32_t thread_index) {
      const uint32_t owner = find_key_owner(key, thread_index);
      if (owner == context_.workers.get_rank()) return rewriter.add_term(key, columns, thread_index);
      ThreadSections& output = outputs[thread_index];
      codec.append_record(key, columns, output.sections.at(owner));
      if (++output.term_count == kBlocksPerSection * kBlockSize) flush_sections(output);
    };
    rewriter.take_terms(route_term, batch_index, batch_count);
    std::ranges::for_each(outputs, flush_sections);
  }

  void insert_terms(std::span<const std::string_view> sections) override {
    BucketRewriter& rewriter = prepare_rewriter();
    context_.pool.run_tasks(sections.size(), [&](size_t index, uint32_t thread_index) {
      rewriter.add_records(sections[index], thread_index);
    });
  }

  void finish_move() override {
    prepare_rewriter().finish_pass();
    buckets_.release_unused_memory();
  }

 private:
  // The pass starts with the first batch, since estimate_owned_counts reads the buckets of the previous one.
  BucketRewriter& prepare_rewriter() {
    return rewriter_ ? *rewriter_ : rewriter_.emplace(buckets_, buckets_.get_order());
  }

  uint32_t find_key_owner(const PackedKey& key, uint32_t thread_index) {
    ModeList& modes = state_.workspaces[thread_index].modes;
    state_.format.unpack_modes(key, modes);
    return context_.ownership->get_owner(context_.ownership->get_map().get_label(modes));
  }

  WorkerOperator& state_;
  ExecutionContext& context_;
  BucketedTerms& buckets_;
  uint64_t slot_count_ = 0;
  std::optional<BucketRewriter> rewriter_;
};

}  // namespace

uint64_t BucketTermSet::count_reached_terms() const { return buckets_.count_written_terms(); }

void BucketTermSet::visit_terms(const TermVisitor& visit_term) const { buckets_.visit_terms(visit_term); }

void BucketTermSet::visit_terms_serially(const TermVisitor& visit_term) const {
  buckets_.visit_terms_serially(visit_term);
}

void BucketTermSet::sample_terms(double fraction, const TermVisitor& visit_term) const {
  buckets_.visit_terms(visit_term, fraction);
}

void BucketTermSet::insert_terms(const std::function<void(const RecordSink& add_records)>& produce_records) {
  state_.table->drop_index();
  BucketRewriter rewriter(buckets_, buckets_.get_order());
  rewriter.keep_terms();
  produce_records(
      [&](std::string_view records, uint32_t thread_index) { rewriter.add_records(records, thread_index); });
  rewriter.finish_pass();
}

std::unique_ptr<TermMove> BucketTermSet::start_move() { return std::make_unique<BucketTermMove>(state_, buckets_); }

}  // namespace paulimesh
