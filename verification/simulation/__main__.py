"""Run the simulation over a range of seeds. A seed and a commit reproduce a run exactly."""

import argparse
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from verification.simulation.checker import InvariantError
from verification.simulation.run import MUTATIONS, run_simulation


def count_events(mutation, seed):
    try:
        return run_simulation(seed, mutation).counters
    except InvariantError as error:
        print(f"seed={seed} {error}", file=sys.stderr)
        return Counter(failed_seeds=1)
    except Exception as error:
        error.add_note(f"seed={seed}")
        raise


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--process-count", type=int)
    parser.add_argument("--mutation", choices=MUTATIONS)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ProcessPoolExecutor(arguments.process_count) as pool:
        totals = sum(pool.map(partial(count_events, arguments.mutation), seeds), Counter())
    print(json.dumps({"seeds": len(seeds), "failed_seeds": 0, **dict(sorted(totals.items()))}))
    return int(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    sys.exit(main())
