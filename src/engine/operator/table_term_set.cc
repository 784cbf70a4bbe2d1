#include "engine/operator/table_term_set.h"

#include <algorithm>
#include <array>

#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

class TableTermMove final : public TermMove {
 public:
  explicit TableTermMove(WorkerOperator& state) : state_(state), context_(state.context) {
    state.table->drop_index();
    blocks_ = state.table->get_store().get_blocks();
  }

  [[nodiscard]] uint64_t get_slot_count() const override { return blocks_.size() * kBlockSize; }

  std::vector<uint64_t> estimate_owned_counts() override {
    const size_t stride = blocks_.size() / kOwnerSampleBlockCount + 1;
    std::vector<uint64_t> counts(context_.workers.get_size());
    std::array<TermId, kBlockSize> ids;
    std::array<Label, kBlockSize> labels;
    for (const TermId block : select_blocks(0, stride)) {
      for (const Label label : std::span(labels.data(), state_.label_block(block, ids.data(), labels.data(), 0)))
        counts.at(context_.ownership->get_owner(label)) += stride;
    }
    return counts;
  }

  void extract_terms(uint32_t batch_index, uint32_t batch_count, const SectionSink& sink) override {
    const std::vector<TermId> blocks = select_blocks(batch_index, batch_count);
    const size_t section_count = (blocks.size() + kBlocksPerSection - 1) / kBlocksPerSection;
    context_.pool.run_tasks(section_count, [&](size_t section_index, uint32_t thread_index) {
      const std::span<const TermId> later_blocks = std::span(blocks).subspan(section_index * kBlocksPerSection);
      extract_section(later_blocks.first(std::min(later_blocks.size(), kBlocksPerSection)), sink, thread_index);
    });
  }

  void insert_terms(std::span<const std::string_view> sections) override {
    state_.table->reopen_blocks();
    context_.pool.run_tasks(sections.size(), [&](size_t index, uint32_t thread_index) {
      state_.store_records(sections[index], thread_index);
    });
  }

  // The operator may never grow into the slots that were freed.
  void finish_move() override {
    state_.table->close_blocks();
    state_.table->get_store().compact_blocks(context_.pool);
  }

 private:
  // Returns every `stride`-th block from `first` on. Neighboring blocks often have the same new owner.
  [[nodiscard]] std::vector<TermId> select_blocks(size_t first, size_t stride) const {
    std::vector<TermId> selected;
    for (size_t index = first; index < blocks_.size(); index += stride) selected.push_back(blocks_[index]);
    return selected;
  }

  void extract_section(std::span<const TermId> blocks, const SectionSink& sink, uint32_t thread_index) {
    const TermStore& store = state_.table->get_store();
    const RecordCodec codec(state_.format, state_.layout.get_column_count());
    std::vector<std::string> sections(context_.workers.get_size());
    std::array<TermId, kBlockSize> ids;
    std::array<Label, kBlockSize> labels;
    uint64_t extracted_count = 0;
    for (const TermId block : blocks) {
      const size_t count = state_.label_block(block, ids.data(), labels.data(), thread_index);
      for (size_t index = 0; index < count; ++index) {
        const uint32_t owner = context_.ownership->get_owner(labels[index]);
        if (owner == context_.workers.get_rank()) continue;
        codec.append_record(store.get_key(ids[index]), store.get_columns(ids[index]), sections.at(owner));
        store.free_slot(ids[index]);
        ++extracted_count;
      }
    }
    sink(sections, extracted_count);
  }

  WorkerOperator& state_;
  ExecutionContext& context_;
  std::vector<TermId> blocks_;
};

}  // namespace

uint64_t TableTermSet::count_reached_terms() const {
  const TermStore& store = state_.table->get_store();
  uint64_t count = 0;
  for (const TermId block : store.get_blocks())
    store.visit_block(block, [&](TermId id) { count += state_.count_strings(id) != 0 ? 1 : 0; });
  return count;
}

void TableTermSet::visit_block(TermId block, const TermVisitor& visit_term, uint32_t thread_index) const {
  const TermStore& store = state_.table->get_store();
  store.visit_block(block, [&](TermId id) {
    const double* columns = store.get_columns(id);
    if (!state_.orbits || state_.layout.get_magnitude(columns) != 0)
      visit_term(store.get_key(id), columns, thread_index);
  });
}

void TableTermSet::visit_terms(const TermVisitor& visit_term) const {
  state_.table->visit_blocks(
      [&](TermId block, uint32_t thread_index) { visit_block(block, visit_term, thread_index); });
}

void TableTermSet::visit_terms_serially(const TermVisitor& visit_term) const {
  for (const TermId block : state_.table->get_store().get_blocks()) visit_block(block, visit_term, 0);
}

void TableTermSet::sample_terms(double fraction, const TermVisitor& visit_term) const {
  const TermStore& store = state_.table->get_store();
  state_.table->visit_blocks([&](TermId block, uint32_t thread_index) {
    // Neighboring slots often have related terms, so the drawn ones are equidistant.
    const double offset = draw_sample_uniform(block, state_.context.workers.get_rank());
    for (uint32_t index = 0; index + offset < kBlockSize * fraction; ++index) {
      const TermId id = block + std::min(static_cast<uint32_t>((index + offset) / fraction), kBlockSize - 1);
      const double* columns = store.get_columns(id);
      if (state_.layout.get_magnitude(columns) != 0) visit_term(store.get_key(id), columns, thread_index);
    }
  });
}

void TableTermSet::insert_terms(const std::function<void(const RecordSink& add_records)>& produce_records) {
  state_.table->drop_index();
  produce_records(
      [&](std::string_view records, uint32_t thread_index) { state_.store_records(records, thread_index); });
}

std::unique_ptr<TermMove> TableTermSet::start_move() { return std::make_unique<TableTermMove>(state_); }

}  // namespace paulimesh
