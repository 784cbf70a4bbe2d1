#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "engine/layers/layer_context.h"
#include "engine/matrix/operator_digest.h"
#include "engine/operator/term_set.h"

// How terms enter and leave a worker's store between periods. Only transfer_foreign_terms maintains the index.
namespace paulimesh::layers {

// Appends the orbits of `terms`, whose coefficients times `factor` are rounded to values. `pool` is that of
// `terms`.
void append_table_terms(LayerContext& context, const ThreadPool& pool, const TermSet& terms, double factor);

// The reverse, which frees the store. `pool` is that of `terms`, whose coefficients are the values times `factor`.
void move_terms_to_table(LayerContext& context, ThreadPool& pool, TermSet& terms, double factor);

// Collective. Replaces the store with one that has only the nonzero terms that `map` assigns to this worker, without
// decays or flags. Without a map, no term changes its worker. Returns the number of terms that this worker has sent.
uint64_t rebuild_store(LayerContext& context, const std::optional<matrix::TermMap>& map);

// Collective. Sends the terms that the context's map assigns to other workers, and leaves their slots absent. A worker
// that is no donor has none. No worker has over `max_slot_count` slots. Returns the number of sent terms.
uint64_t transfer_foreign_terms(LayerContext& context, bool is_donor, uint64_t max_slot_count,
                                uint64_t batch_slab_count, const std::function<void()>& enlarge_index);

// Repeats `action` after `enlarge_index` for as long as it throws BlockLimitReached.
void retry_with_larger_index(const std::function<void()>& action, const std::function<void()>& enlarge_index);

// Writes the chunks of matrix::write_term_chunks concurrently.
void write_store_chunks(const LayerContext& context, const std::function<void(std::string_view chunk)>& write_chunk);
// Threads may call it concurrently. Throws std::runtime_error for invalid input.
void append_chunk_terms(LayerContext& context, std::string_view chunk, uint32_t thread_index);

matrix::DigestSum hash_store_terms(const LayerContext& context);

}  // namespace paulimesh::layers
