"""Calibration of the error bars against exactly solved problems."""
