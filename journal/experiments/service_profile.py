"""Profile running services on any number of machines. No profiler can attach to an enclave.

`instrument` adds a sampler to a scratch copy of the source, which then has another measurement.
Its services log their sampled stacks. `report` sums those of log files, by role and function.
"""

import argparse
import json
import re
from collections import Counter, defaultdict
from pathlib import Path

SAMPLE_INTERVAL_S, LOG_INTERVAL_S = 0.004, 5
# A replica's processes share a log file, in which their lines can run together.
RECORD_PATTERN = re.compile(r'\{"time": "[^"]*", "event": "profile"[^{}]*\{[^{}]*\}\}')
SAMPLER = f"""

def _start_sampler(serve):
    import collections, os, time
    role = getattr(serve, "func", serve).__qualname__
    if "boot_enclave" in role:
        role = next(c.cell_contents for c in serve.__closure__ if isinstance(c.cell_contents, str))
    stacks, state = collections.Counter(), [time.time(), time.process_time()]

    def record_sample(_, frame):
        codes = []
        while frame:
            codes.append(frame.f_code)
            frame = frame.f_back
        now_s = time.process_time()
        stacks[tuple(codes)] += now_s - state[1]
        state[1] = now_s
        if time.time() > state[0] + {LOG_INTERVAL_S}:
            names = collections.Counter()
            for codes, cpu_s in stacks.items():
                path = ";".join(os.path.basename(c.co_filename) + ":" + c.co_name for c in codes)
                names[path] += round(cpu_s, 4)
            log_event("profile", role=role, pid=os.getpid(), since_s=state[0], stacks=names)
            stacks.clear()
            state[0] = time.time()
        # A periodic timer would interrupt this function while it logs.
        signal.setitimer(signal.ITIMER_PROF, {SAMPLE_INTERVAL_S})

    if "silo" not in role or os.getpid() % 32 == 0:
        signal.signal(signal.SIGPROF, record_sample)
        signal.setitimer(signal.ITIMER_PROF, {SAMPLE_INTERVAL_S})
"""


def instrument_source(options: argparse.Namespace) -> None:
    path = options.source_directory / "fedanswer/common/logs.py"
    head, call, tail = path.read_text().partition("        await serve(stop)\n")
    path.write_text(f"{head}        _start_sampler(serve)\n{call}{tail}{SAMPLER}")


def print_report(options: argparse.Namespace) -> None:
    own_s, total_s = defaultdict(Counter), defaultdict(Counter)
    text = "".join(path.read_text() for path in options.log_files)
    for record in map(json.loads, RECORD_PATTERN.findall(text)):
        if not options.since_s <= record["since_s"] <= options.until_s - LOG_INTERVAL_S:
            continue
        role = record["role"]
        if role == "aggregator" and not any("completion.py" in each for each in record["stacks"]):
            role = "aggregator that composes nothing"
        for path, cpu_s in record["stacks"].items():
            names = path.split(";")
            own_s[role][names[0]] += cpu_s
            total_s[role].update(dict.fromkeys(names, cpu_s))
    for role, times_s in own_s.items():
        print(f"{role}: {times_s.total():.0f} CPU s. Percent with callees, and without:")
        for name, cpu_s in total_s[role].most_common(options.row_count):
            shares = cpu_s / times_s.total(), times_s[name] / times_s.total()
            print(f"{100 * shares[0]:5.1f} {100 * shares[1]:5.1f} {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    instrument, report = commands.add_parser("instrument"), commands.add_parser("report")
    instrument.add_argument("source_directory", type=Path, help="a scratch copy of src/")
    instrument.set_defaults(function=instrument_source)
    report.add_argument("log_files", type=Path, nargs="+")
    report.add_argument("--since-s", type=float, default=0, help="a Unix time")
    report.add_argument("--until-s", type=float, default=float("inf"))
    report.add_argument("--row-count", type=int, default=100)
    report.set_defaults(function=print_report)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
