"""Forwards the two peer ports of a store node."""
