#include "coordinator/metadata/page_vote.h"

#include <gmock/gmock.h>
#include <zstd.h>

#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kKey = std::string(kTokenPrefix) + "a";
const std::string kValue = encode_record(TokenRecord{"a", "ada", "digest", 1});

EtcdEntry make_entry(const std::string& key) { return {key, append_checksum(key, kValue)}; }

EtcdEntry change_user(EtcdEntry entry) {
  entry.value[entry.value.find("ada")] = 'e';
  return entry;
}

TEST(RecordChecksumTest, NoFlippedBitChangesAnIntactRecord) {
  const std::string stored = append_checksum(kKey, kValue);
  ASSERT_TRUE(is_intact_value(kKey, stored));
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::string damaged = stored;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    if (is_intact_value(kKey, damaged)) {
      EXPECT_EQ(encode_record(decode_record<TokenRecord>(damaged)), kValue) << bit;
    }
  }
  EXPECT_FALSE(is_intact_value(kKey + "b", stored));
}

TEST(RecordChecksumTest, IdentifiesTheKeyAfterAnyFlippedBit) {
  const EtcdEntry entry = make_entry(kKey);
  for (size_t bit = 0; bit < 8 * kKey.size(); ++bit) {
    std::string damaged_key = kKey;
    damaged_key[bit / 8] = static_cast<char>(damaged_key[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(find_original_key(damaged_key, entry.value), kKey) << bit;
  }
  EXPECT_EQ(find_original_key(kKey, change_user(entry).value), std::nullopt);
}

TEST(RecordChecksumTest, ReadersWithoutChecksumsAcceptTheTrailer) {
  EXPECT_EQ(encode_record(decode_record<TokenRecord>(append_checksum(kKey, kValue))), kValue);
  std::string frame(100, '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), "result", 6, 1));
  const std::string key = std::string(kBlobPrefix) + "a";
  const std::string stored = append_checksum(key, frame);
  std::string text(ZSTD_getFrameContentSize(stored.data(), stored.size()), '\0');
  EXPECT_EQ(ZSTD_decompress(text.data(), text.size(), stored.data(), stored.size()), 6);
  EXPECT_EQ(text, "result");
  EXPECT_TRUE(is_intact_value(key, stored));
  EXPECT_TRUE(is_intact_value(key, frame));
  EXPECT_FALSE(is_intact_value(key + "b", stored));
}

TEST(RecordChecksumTest, FlippedBitInATrailerDoesNotPassAsAValueWithoutChecksum) {
  std::string frame(100, '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), "result", 6, 1));
  const std::string blob_key = std::string(kBlobPrefix) + "a";
  for (const auto& [key, value] : {std::pair(blob_key, frame), {kKey, kValue}, {kTransactionKey, R"({"id":"1.1"})"}}) {
    const std::string stored = append_checksum(key, value);
    for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
      std::string damaged = stored;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
      EXPECT_FALSE(is_intact_value(key, damaged)) << key << " " << bit;
    }
  }
  EXPECT_FALSE(is_intact_value(blob_key, frame + std::string(24, 'x')));
  EXPECT_FALSE(is_intact_value(blob_key, frame.substr(0, frame.size() - 1)));
}

TEST(PageVoteTest, DamagedKeyDoesNotHideTheRecordThatHasThatKey) {
  const EtcdEntry first = make_entry("a0");
  const EtcdEntry second = make_entry("a1");
  const EtcdPage damaged{{first, {first.key, second.value}}};
  const PageVote vote = vote_on_pages({damaged, {{first, second}}});
  EXPECT_THAT(vote.entries, ElementsAre(first, second));
  EXPECT_TRUE(vote.renamed_entries.contains(second.key));
  EXPECT_THAT(vote_on_pages({damaged}).entries, ElementsAre(first, testing::Field(&EtcdEntry::is_damaged, true)));
}

TEST(PageVoteTest, OneIntactCopyBeatsTwoDamagedOnes) {
  const EtcdEntry entry = make_entry(kKey);
  const PageVote vote = vote_on_pages({{{change_user(entry)}}, {{change_user(entry)}}, {{entry}}});
  EXPECT_THAT(vote.entries, ElementsAre(entry));
  EXPECT_THAT(vote.damaged_indices, ElementsAre(0, 1));
  EXPECT_THAT(vote.outvoted_indices, IsEmpty());
}

TEST(PageVoteTest, OneIntactKeyBeatsTwoDamagedOnes) {
  const EtcdEntry entry = make_entry(kKey);
  const EtcdEntry damaged{kKey + "b", entry.value};
  const PageVote vote = vote_on_pages({{{damaged}}, {{damaged}}, {{entry}}});
  EXPECT_THAT(vote.entries, ElementsAre(entry));
  EXPECT_THAT(vote.damaged_indices, ElementsAre(0, 1));
}

TEST(PageVoteTest, MajorityDecidesWithoutChecksums) {
  const EtcdEntry entry{kKey, kValue};
  const PageVote vote = vote_on_pages({{{change_user(entry)}}, {{entry}}, {{entry}}});
  EXPECT_THAT(vote.entries, ElementsAre(entry));
  EXPECT_THAT(vote.outvoted_indices, ElementsAre(0));
  EXPECT_THROW(vote_on_pages({{{change_user(entry)}}, {{entry}}}), EtcdError);
}

TEST(PageVoteTest, MissingAndSurplusKeysAreOutvoted) {
  const EtcdEntry first = make_entry("a");
  const PageVote vote = vote_on_pages({{{first}}, {{make_entry("b")}}, {{first}}});
  EXPECT_THAT(vote.entries, ElementsAre(first));
  EXPECT_THAT(vote.outvoted_indices, ElementsAre(1));
  EXPECT_THROW(vote_on_pages({{{first}}, {}}), EtcdError);
}

TEST(PageVoteTest, KeysBeyondTheShortestPageWaitForTheNextPage) {
  const EtcdPage page{{make_entry("a"), make_entry("b")}, true};
  const PageVote vote = vote_on_pages({page, page, {{make_entry("b"), make_entry("c")}, true}});
  EXPECT_EQ(vote.entries, page.entries);
  EXPECT_EQ(vote.next_key, std::string("b") + '\0');
}

TEST(PageVoteTest, DamagedLastKeyDoesNotMoveTheNextPage) {
  const EtcdPage page{{make_entry("m1"), make_entry("m2")}, true};
  for (const char* damaged_key : {"a2", "m0", "m9", "z2"}) {
    EtcdPage damaged = page;
    damaged.entries.back().key = damaged_key;
    for (const std::vector<EtcdPage>& pages : {std::vector{page, damaged, page}, std::vector{damaged}}) {
      EXPECT_EQ(vote_on_pages(pages, {"m", "n"}).next_key, std::string("m1") + '\0') << damaged_key;
    }
  }
}

TEST(PageVoteTest, KeyOutsideTheRangeIsDamagedWithoutAChecksum) {
  const PageVote vote = vote_on_pages({{{{"z1", kValue}, {"m2", kValue + " "}, {"a3", kValue}}, true}}, {"m", "n"});
  EXPECT_EQ(vote.next_key, std::string("m2") + '\0');
  ASSERT_EQ(vote.entries.size(), 2);
  EXPECT_FALSE(vote.entries[0].is_damaged);
  EXPECT_TRUE(vote.entries[1].is_damaged);
}

TEST(PageVoteTest, PageWithoutAnIntactEntryIsReadAgain) {
  const PageVote vote = vote_on_pages({{{change_user(make_entry("m1"))}, true}}, {"m", "n"});
  EXPECT_THAT(vote.entries, IsEmpty());
  EXPECT_EQ(vote.next_key, "m");
}

TEST(PageVoteTest, IntactCopyIdentifiesAKeyWithSeveralFlippedBits) {
  const EtcdEntry entry = make_entry(kKey);
  const EtcdEntry damaged{kKey + "bb", entry.value};
  EXPECT_EQ(vote_on_pages({{{damaged}}, {{damaged}}, {{entry}}}).renamed_entries.at(kKey).key, damaged.key);
}

TEST(PageVoteTest, RecordWithoutAnIntactCopyIsMarked) {
  const PageVote vote = vote_on_pages({{{change_user(make_entry(kKey))}}});
  EXPECT_TRUE(vote.entries.at(0).is_damaged);
}

}  // namespace
}  // namespace paulimesh
