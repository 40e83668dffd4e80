"""`fedanswer workload`: generate corpora and load, and check recorded histories."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.common.config import read_config
from fedanswer.common.errors import UsageError
from fedanswer.member.client.profile import Profile
from fedanswer.member.silo.config import SiloConfig
from fedanswer.workload.canaries import encode_needles, scan_files, scan_process_memory
from fedanswer.workload.corpus import MAX_SILO_COUNT, SIZE_RATIO, Consortium
from fedanswer.workload.history import open_recorder, read_history
from fedanswer.workload.load import Load, run_load
from fedanswer.workload.operations import fetch_all_answers
from fedanswer.workload.population import populate_silos
from fedanswer.workload.promises import Contract, check_history
from fedanswer.workload.questions import HOT_SHARE, create_mix
from fedanswer.workload.report import summarize_history

MAX_PRINTED_VIOLATIONS = 10

app = create_app("Generate corpora and load, and check recorded histories.")

Seed = Annotated[int, typer.Option(min=0, help="Seed of the corpora; the same in every command.")]
SiloCount = Annotated[
    int,
    typer.Option(min=1, max=MAX_SILO_COUNT, help="Number of silos, named bank-000, bank-001, ..."),
]
DocumentCount = Annotated[
    int, typer.Option(min=0, help="Mean documents per silo; the same in every command.")
]
SizeRatio = Annotated[
    float, typer.Option(min=1, help="Largest silo over smallest; the same in every command.")
]
TextFile = Annotated[
    Path | None,
    typer.Option(exists=True, help="A CSV file of real narratives, for long documents."),
]
Profiles = Annotated[
    list[Path],
    typer.Option("--profile", exists=True, default_factory=list, help="Ask as this member."),
]
SiloConfigs = Annotated[
    list[Path],
    typer.Option("--config", exists=True, default_factory=list, help="A running silo's file."),
]


@app.command("generate")
def generate_corpora(
    *,
    silo_count: SiloCount,
    document_count: DocumentCount = 10_000,
    output_directory: Annotated[Path | None, typer.Option(help="Write SILO.jsonl here.")] = None,
    config_paths: SiloConfigs,
    process_count: Annotated[int, typer.Option(min=1, help="Generator processes.")] = 1,
    size_ratio: SizeRatio = SIZE_RATIO,
    text_file: TextFile = None,
    seed: Seed = 0,
) -> None:
    """Write all corpora to files, or stream one into the silo of each --config."""
    if bool(output_directory) == bool(config_paths):
        raise UsageError("invalid_argument", "expected either --output-directory or --config")
    consortium = Consortium(seed, silo_count, text_file).add_parties(document_count, size_ratio)
    if output_directory:
        consortium.write_corpus(output_directory, document_count)
    else:
        populate_silos(consortium, config_paths, document_count, process_count)


@app.command("load")
def generate_load(
    history_directory: Path,
    *,
    silo_count: SiloCount,
    profile_paths: Profiles,
    config_paths: SiloConfigs,
    rate: Annotated[float, typer.Option(min=0, max=50_000, help="Queries per second.")] = 400,
    duration_s: Annotated[float, typer.Option(min=0)] = 60,
    retractions_per_day: Annotated[int, typer.Option(min=0, help="At each --config.")] = 50_000,
    investigator_count: Annotated[int, typer.Option(min=1)] = Load.investigator_count,
    client_count: Annotated[
        int | None, typer.Option(min=1, help="Default: one for each --profile and process.")
    ] = None,
    is_skewed: Annotated[bool, typer.Option("--skewed/--unique", help="Repeat a quarter?")] = True,
    process_ids: Annotated[
        list[int], typer.Option("--pid", default_factory=list, help="Record its CPU time.")
    ],
    role: Annotated[str, typer.Option(help="Label of the CPU time of each --pid.")] = "service",
    stream_seed: Annotated[int, typer.Option(help="Distinct for each generator.")] = 0,
    clock_url: Annotated[
        str | None,
        typer.Option(help="The coordinator whose clock all generators use; by default the first."),
    ] = None,
    narrative_percent: Annotated[float | None, typer.Option(min=0, max=100)] = None,
    document_count: DocumentCount = 10_000,
    size_ratio: SizeRatio = SIZE_RATIO,
    text_file: TextFile = None,
    seed: Seed = 0,
) -> None:
    """Ask as each --profile and write at each --config, and add the events to a history."""
    if not (profile_paths or config_paths or process_ids):
        raise UsageError("invalid_argument", "expected at least one --profile, --config or --pid")
    configs: list[Profile | SiloConfig] = [
        *(read_config(path, Profile) for path in profile_paths[:1]),
        *(read_config(path, SiloConfig) for path in config_paths[:1]),
    ]
    clock_url = clock_url or next((url for each in configs for url in each.coordinators), None)
    consortium = Consortium(seed, silo_count, text_file).add_parties(document_count, size_ratio)
    load = Load(
        consortium,
        duration_s,
        profile_paths=profile_paths,
        queries_per_s=rate,
        silo_config_paths=config_paths,
        retractions_per_s=retractions_per_day / 86_400,
        investigator_count=investigator_count,
        client_count=client_count,
        hot_share=HOT_SHARE if is_skewed else 0,
        mix=create_mix(consortium, narrative_percent),
        stream_seed=stream_seed,
        clock_url=clock_url and clock_url.rstrip("/"),
        https_proxy=configs[0].https_proxy if configs else None,
    )
    with run_load(load, history_directory, dict.fromkeys(process_ids, role)):
        typer.echo(f"Sending for {duration_s:g} s.", err=True)
    print(summarize_history(read_history(history_directory)).format_line())


@app.command("fetch")
def fetch_answers(history_directory: Path, profile_paths: Profiles) -> None:
    """After all faults have ended, fetch and record every answer that a --profile received."""
    history = read_history(history_directory)
    with open_recorder(history_directory) as record:
        asyncio.run(fetch_all_answers(history, profile_paths, record))


@app.command("check")
def check_histories(
    history_directories: list[Path],
    *,
    silo_count: SiloCount,
    quorum: Annotated[int, typer.Option(min=1, help="The policy's quorum.")],
    daily_limit: Annotated[int, typer.Option(min=0, help="The silos' limit per investigator.")],
    unhealthy_silos: Annotated[
        list[str],
        typer.Option("--unhealthy-silo", default_factory=list, help="A silo that had a fault."),
    ],
    restored_silos: Annotated[
        list[str],
        typer.Option(
            "--restored-silo",
            default_factory=list,
            help="A silo that lost disk writes while all replicas were down at once.",
        ),
    ],
) -> None:
    """Merge histories, print their figures, and fail on a wrong answer or a violation of P2-P5."""
    history = read_history(*history_directories)
    roster = Consortium(0, silo_count).silo_names
    contract = Contract(roster, quorum, daily_limit, restored_silos)
    verdicts = check_history(history, contract)
    for promise, (case_count, violations, undecided_count) in verdicts.items():
        suffix = f", {undecided_count} undecided within the clock error" if undecided_count else ""
        print(f"{promise}: {len(violations)} violations in {case_count} cases{suffix}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"  {violation}")
    report = summarize_history(history, unhealthy_silos + restored_silos)
    print(report.format_line())
    if report.wrong_answers or any(verdict.violations for verdict in verdicts.values()):
        raise typer.Exit(1)


@app.command("scan")
def scan_for_canaries(
    *,
    silo_count: SiloCount,
    paths: Annotated[
        list[Path],
        typer.Option("--path", exists=True, default_factory=list, help="A file or directory."),
    ],
    process_ids: Annotated[
        list[int], typer.Option("--pid", default_factory=list, help="Scan its memory.")
    ],
    owner: Annotated[str | None, typer.Option(help="A silo whose canary may occur.")] = None,
    seed: Seed = 0,
) -> None:
    """Fail if a file, packet capture or process holds a silo's canary (P1)."""
    if not (paths or process_ids):
        raise UsageError("invalid_argument", "expected at least one --path or --pid")
    consortium = Consortium(seed, silo_count)
    names = enumerate(consortium.silo_names)
    needles = encode_needles({name: consortium.get_canary(i) for i, name in names if name != owner})
    findings = {
        str(path): silos for root in paths for path, silos in scan_files(root, needles).items()
    }
    for process_id in process_ids:
        if silos := scan_process_memory(process_id, needles):
            findings[f"process {process_id}"] = silos
    print(f"P1: {len(findings)} violations")
    for location, silos in findings.items():
        print(f"  {location} holds the canary of {', '.join(sorted(silos))}")
    if findings:
        raise typer.Exit(1)
