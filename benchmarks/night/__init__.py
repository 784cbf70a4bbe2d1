"""The night benchmark: 300 jobs of 40 users on one cluster. benchmarks/README.md describes it."""
