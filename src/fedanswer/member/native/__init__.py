"""Python code that is interpreted in a short process, and compiled for a long one.

Importing numba takes longer than a whole command, so code that every asker runs cannot be an
ordinary kernel. A *native package* is plain Python whose values are integers, Booleans, `bytes`
literals and the types of `structs`. A child process compiles it with numba into an object file,
once per machine, and other processes load that file without numba (journal/value-scanner.md).
"""
