"""Print a recorded history window by window, to set its figures beside the faults' times."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from fedanswer.workload.history import Ask, Event, read_history, select_events
from fedanswer.workload.report import compute_percentile_ms, format_figures, list_incomplete_asks


def summarize_window(asks: list[Ask], incomplete_ids: set[int]) -> dict[str, object]:
    """Latencies cover answered queries only; refusals and wrong answers are counted apart."""
    answered = [ask for ask in asks if ask.answer]
    latencies_s = [ask.finished_at - ask.scheduled_at for ask in answered]
    figures = {
        "answered": len(answered),
        "p50_ms": compute_percentile_ms(latencies_s, 50),
        "p99_ms": compute_percentile_ms(latencies_s, 99),
        "mean_missed": round(sum(len(ask.answer.missed) for ask in answered) / len(asks), 1),
        "incomplete": sum(id(ask) in incomplete_ids for ask in asks),
        "wrong": sum(bool(ask.answer.defect) for ask in answered),
        "refusals": dict(Counter(ask.error for ask in asks if ask.error)),
    }
    return {name: value for name, value in figures.items() if value}


def print_timeline(history: Sequence[Event], window_s: int) -> None:
    """Each line starts with the seconds since the first question."""
    asks, windows = select_events(history, Ask), defaultdict(list)
    incomplete_ids = set(map(id, list_incomplete_asks(history)))
    started_at = min((ask.scheduled_at for ask in asks), default=0)
    for ask in asks:
        windows[int(ask.scheduled_at - started_at) // window_s * window_s].append(ask)
    for offset_s, window in sorted(windows.items()):
        print(offset_s, format_figures(summarize_window(window, incomplete_ids)))


def print_event_windows(
    history: Sequence[Event], events: Sequence[tuple[str, float]], window_s: int
) -> None:
    """Summarize the `window_s` after each event, which is a name and an offset in seconds."""
    asks, incomplete_ids = select_events(history, Ask), set(map(id, list_incomplete_asks(history)))
    started_at = min((ask.scheduled_at for ask in asks), default=0)
    for name, offset_s in events:
        if window := [a for a in asks if 0 <= a.scheduled_at - started_at - offset_s < window_s]:
            print(f"{name}@{offset_s:g}", format_figures(summarize_window(window, incomplete_ids)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directories", type=Path, nargs="+")
    parser.add_argument("--window-s", type=int, default=10)
    options = parser.parse_args()
    print_timeline(read_history(*options.history_directories), options.window_s)


if __name__ == "__main__":
    main()
