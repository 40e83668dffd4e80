"""The entry point that the platform launches."""

from fedanswer.enclave.runtime import run_enclave
from fedanswer.enclave.store.service import serve_store

if __name__ == "__main__":
    run_enclave("store", serve_store)
