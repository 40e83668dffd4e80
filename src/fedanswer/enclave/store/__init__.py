"""The store enclave: one voter of the replicated store, on real sockets and a real disk."""
