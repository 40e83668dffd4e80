"""Entry point of the aggregator enclave."""

from fedanswer.enclave.aggregator.service import Aggregator
from fedanswer.enclave.runtime import run_enclave

if __name__ == "__main__":
    run_enclave("aggregator", lambda enclave: Aggregator(enclave).serve())
