#include "worker/catalog_witness.h"

#include <gtest/gtest.h>

#include "storage/simulated_file_system.h"

namespace paulimesh {
namespace {

TEST(CatalogWitnessTest, KeepsTheLastVersionOfEachStore) {
  SimulatedFileSystem file_system;
  {
    CatalogWitness witness(file_system);
    witness.record_version("first", {7, 1});
    witness.record_version("second", {9, 5});
    witness.record_version("first", {7, 2});
  }
  file_system.lose_power(false);
  EXPECT_EQ(CatalogWitness(file_system).get_versions(), (CatalogVersions{{"first", {7, 2}}, {"second", {9, 5}}}));
}

TEST(CatalogWitnessTest, IgnoresADamagedVersion) {
  SimulatedFileSystem file_system;
  CatalogWitness(file_system).record_version("first", {7, 2});
  std::string text = file_system.get_contents("_catalog-versions");
  text.at(text.find(R"("write_count":2)") + 14) = '3';
  file_system.set_contents("_catalog-versions", text);
  EXPECT_TRUE(CatalogWitness(file_system).get_versions().empty());
}

}  // namespace
}  // namespace paulimesh
