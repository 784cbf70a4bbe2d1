"""The night benchmark: 300 jobs of 40 users on one cluster. docs/night-benchmark.md describes it."""
