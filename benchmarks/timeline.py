"""Print a recorded history window by window, to set its figures beside the faults' times."""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

from fedanswer.workload.history import Ask, read_history, select_events
from fedanswer.workload.report import compute_percentile_ms, format_figures


def summarize_window(asks: list[Ask]) -> dict[str, object]:
    """Latencies cover answered queries only; refusals and wrong answers are counted apart."""
    answered = [ask for ask in asks if ask.answer]
    latencies_s = [ask.finished_at - ask.scheduled_at for ask in answered]
    misses = Counter(silo for ask in answered for silo in ask.answer.missed)
    figures = {
        "answered": len(answered),
        "p50_ms": compute_percentile_ms(latencies_s, 50),
        "p99_ms": compute_percentile_ms(latencies_s, 99),
        "max_ms": compute_percentile_ms(latencies_s, 100),
        "wrong": sum(bool(ask.answer.defect) for ask in answered),
        "refusals": dict(Counter(ask.error for ask in asks if ask.error)),
        "misses": misses.total(),
        "most_missed": dict(misses.most_common(2)),
    }
    return {name: value for name, value in figures.items() if value}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directories", type=Path, nargs="+")
    parser.add_argument("--window-s", type=int, default=10)
    options = parser.parse_args()
    windows = defaultdict(list)
    for ask in select_events(read_history(*options.history_directories), Ask):
        windows[int(ask.scheduled_at) // options.window_s * options.window_s].append(ask)
    for unix_time, asks in sorted(windows.items()):
        print(unix_time, format_figures(summarize_window(asks)))


if __name__ == "__main__":
    main()
