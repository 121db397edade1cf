"""Drives bin/stagewrite and its nodes as separate processes on loopback ports."""
