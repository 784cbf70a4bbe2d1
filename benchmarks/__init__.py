"""Workloads and timing against monoprop; see README.md in this directory."""
