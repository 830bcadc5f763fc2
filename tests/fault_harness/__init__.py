"""Black-box fault harness: records NBD histories under faults and checks them.

It follows the documentation alone, and uses only the programs' command lines and NBD.
docs/internals/fault-harness.md explains how to run it.
"""
