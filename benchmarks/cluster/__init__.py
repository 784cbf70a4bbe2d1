"""Benchmarks that run on a cluster of separate machines, and their cost model."""
