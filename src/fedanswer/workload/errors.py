"""The generator imports only the public SDK of any release, which exports no usage error."""

from fedanswer import FedanswerError


class WorkloadUsageError(FedanswerError):
    """An argument or input file is invalid. Exit code 1 would read as a broken promise."""

    exit_code = 2
