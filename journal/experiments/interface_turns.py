"""Times each feature through each interface of two installations, which take turns.

    python journal/experiments/interface_turns.py DIRECTORY DOCUMENTS.jsonl OLD_PYTHON NEW_PYTHON

Each installation runs a demo cluster below DIRECTORY. A row has the median and maximum wall time,
and the median CPU time of the caller, the gateway and the silo, in ms (journal/start-up.md).
"""

import base64
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from itertools import zip_longest
from pathlib import Path
from random import Random
from statistics import median
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import psutil
from playwright.sync_api import Error as PlaywrightError
from playwright.sync_api import sync_playwright

SILO = "alder-bank"
QUESTION = "Which other members have seen account 7731-0045-9921?"
# Words of a question, rows of a previewed and a screened list, documents, and retracted IDs.
SIZES = {"small": (0, 10, 10, 1, 1), "large": (1500, 20_000, 1000, 2000, 100_000)}
samples = defaultdict(lambda: defaultdict(list))


def get_cpu_time(pids):
    total_s = sum(os.times()[2:4])
    for parent in map(psutil.Process, pids):
        for process in (parent, *parent.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                total_s += sum(process.cpu_times()[:4])
    return total_s


def write_list(path, row_count, random):
    first_names, last_names = ["Lena", "Omar", "Grace", "Tomas"], ["Marchetti", "Okafor", "Lind"]
    rows = [
        f"{random.choice(first_names)} {random.choice(last_names)},"
        f"{random.randint(1940, 2000)}-0{random.randint(1, 9)}-{random.randint(10, 28)},"
        f"{random.randrange(10**11, 10**12)}\n"
        for _ in range(row_count)
    ]
    path.write_text("name,birth date,account\n" + "".join(rows))
    return {"file_name": path.name, "content": base64.b64encode(path.read_bytes()).decode()}


def run_sdk():
    """Print the wall and CPU seconds of each call, on the inputs in the working directory."""
    from fedanswer import Client, SiloAdmin, parse_question

    def measure_call(name, function, *arguments, **options):
        wall_s, cpu_s = time.perf_counter(), time.process_time()
        result = function(*arguments, **options)
        print(name, time.perf_counter() - wall_s, time.process_time() - cpu_s)
        return result

    question = Path("question.txt").read_text()
    documents = [json.loads(line) for line in Path("documents.jsonl").read_text().splitlines()]
    admin = SiloAdmin.from_config(os.environ["FEDANSWER_SILO_CONFIG"])
    with Client.from_profile(os.environ["FEDANSWER_PROFILE"]) as client:
        client.ask("Lena Marchetti was recruited as a mule", investigator="bob")
        measure_call("parse", parse_question, question)
        answer = measure_call("ask", client.ask, question, investigator="bob")
        measure_call("fetch", client.fetch, answer.id, investigator="bob")
        if hasattr(client, "preview_screening"):
            measure_call("list-preview", client.preview_screening, "preview.csv")
    documents = [each | {"id": f"sdk-{each['id']}"} for each in documents]
    measure_call("import", admin.import_documents, documents)
    measure_call("retract", admin.retract_documents, [each["id"] for each in documents])


class Installation:
    def __init__(self, directory, python):
        directory.mkdir(parents=True, exist_ok=True)
        self.directory, self.python, self.pids, self.size = directory, python, [], ""
        self.environment = os.environ | {
            "FEDANSWER_PROFILE": f"cluster/members/{SILO}/profile.toml",
            "FEDANSWER_SILO_CONFIG": f"cluster/members/{SILO}/silo.toml",
        }

    @contextmanager
    def measure_step(self, name):
        cpu_s, wall_s = get_cpu_time(self.pids), time.perf_counter()
        yield
        wall_s, cpu_s = time.perf_counter() - wall_s, get_cpu_time(self.pids) - cpu_s
        samples[f"{name} {self.size}"][self.python].append((wall_s, cpu_s))

    def run_python(self, *arguments):
        options = {"cwd": self.directory, "env": self.environment, "text": True}
        result = subprocess.run([self.python, *arguments], capture_output=True, **options)
        if result.returncode:
            raise RuntimeError(f"{arguments[:4]} failed: {result.stdout[-300:]} {result.stderr}")
        return result.stdout

    def run_command(self, command, *arguments):
        with self.measure_step(f"cli {command}"):
            return self.run_python("-m", "fedanswer", *command.split(), *arguments)

    def start_cluster(self):
        self.pids, self.size = [], ""
        self.url = re.search("http://.*", self.run_command("cluster up", "cluster"))[0]
        nodes = json.loads(self.run_command("cluster status", "cluster", "--json"))["nodes"]
        self.pids = [node["pids"][0] for node in nodes if node["name"] in (SILO, "gateway")]

    def stop_cluster(self):
        self.pids, self.size = [], ""
        self.run_command("cluster down", "cluster")

    def send_request(self, path, body=None):
        origin, token = self.url.split("#token=")
        headers = {"Authorization": f"Bearer {token}", "X-Investigator": "alice"}
        headers["Content-Type"] = "application/json"
        content = None if body is None else json.dumps(body).encode()
        with urlopen(Request(f"{origin}api/v1/{path}", content, headers)) as response:
            return json.load(response)

    def measure_request(self, name, path, body=None):
        try:
            with self.measure_step(f"api {name}"):
                return self.send_request(path, body)
        except HTTPError as error:  # 0.2.0 lacks some operations.
            print(self.python, name, self.size, error, file=sys.stderr)
            return None

    def measure_features(self, size, seed, texts, page):
        """Yield after each group of steps, so that the other installation runs the same group."""
        word_count, preview_count, row_count, document_count, id_count = SIZES[size]
        self.size, random, directory = size, Random(f"{size}{seed}"), self.directory
        words = " ".join(random.sample(texts, 50)).replace("XX", "").split()[:word_count]
        question = f"{' '.join(words)}\n\n{QUESTION}".strip()
        (directory / "question.txt").write_text(question)
        preview_body = write_list(directory / "preview.csv", preview_count, random)
        list_body = write_list(directory / "list.csv", row_count, random)
        ids = [f"{size}-{seed}-{index}" for index in range(id_count)]
        rows = zip(ids, random.sample(texts, document_count), strict=False)
        lines = [json.dumps({"id": key, "text": text}) for key, text in rows]
        (directory / "documents.jsonl").write_text("\n".join(lines))
        (directory / "ids.txt").write_text("\n".join(ids))
        asker = "--investigator=alice"
        output = self.run_command("ask", asker, "--json", "--receipt=receipt.json", question)
        for command in (
            ("ask --dry-run", asker, question),
            ("fetch", asker, json.loads(output)["id"]),
            ("verify", "receipt.json"),
            ("screen", asker, "--output=hits.csv", "list.csv"),
            ("silo preview", "documents.jsonl"),
            ("silo import", "documents.jsonl"),
            ("silo retract", "--allow-unknown", "--from-file=ids.txt"),
            ("silo usage",),
            ("silo export-log",),
        ):
            yield
            self.run_command(*command)
        yield
        for name, *times in map(str.split, self.run_python(__file__).splitlines()):
            samples[f"sdk {name} {size}"][self.python].append(tuple(map(float, times)))
        yield
        body = {"question": question, "case_reference": size}
        self.measure_request("preview", "preview", body)
        for _ in range(row_count // 20):
            self.send_request("answers", body | {"question": QUESTION})
        answer_id = self.measure_request("ask", "answers", body)["id"]
        for suffix in ("", "/receipt", "/details", "/case/overview"):
            self.measure_request(f"answer{suffix}", f"answers/{answer_id}{suffix}")
        self.measure_request("history search", "history/search", {"text": "absent"})
        watch = {"answer_id": answer_id, "until": datetime.now(UTC).date().isoformat()}
        self.measure_request("watch", "watches", watch)
        self.measure_request("watch check", f"watches/{answer_id}/check", {})
        if "--dry-run" in self.run_python("-m", "fedanswer", "screen", "--help"):
            self.run_command("screen --dry-run", asker, "preview.csv")
            self.measure_request("list-preview", "screening-preview", preview_body)
        with self.measure_step("api screening"):
            status = self.send_request("screenings", list_body)
            while self.send_request(f"screenings/{status['id']}")["state"] == "running":
                time.sleep(0.05)
        yield
        try:
            self.measure_console(page)
        except PlaywrightError as error:
            print(self.python, error, file=sys.stderr)
        page.close()

    def measure_console(self, page):
        page.set_default_timeout(4000)
        page.goto(self.url)
        page.get_by_role("textbox").first.fill("alice")
        page.keyboard.press("Enter")
        page.get_by_role("button", name="Sign out").wait_for()
        with self.measure_step("console load"):
            page.reload()
            page.locator(".entry").first.wait_for()
        page.get_by_role("textbox", name="Question").fill(QUESTION)
        with self.measure_step("console ask"):
            page.keyboard.press("Control+Enter")
            page.wait_for_selector("#answer-heading")


def main(directory, documents_path, *interpreters):
    texts = [json.loads(line)["text"] for line in Path(documents_path).read_text().splitlines()]
    sides = [Installation(Path(directory, str(i)), each) for i, each in enumerate(interpreters)]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for seed in range(3):
            try:
                for side in sides:
                    side.start_cluster()
                for size in SIZES:
                    steps = [
                        s.measure_features(size, seed, texts, browser.new_page()) for s in sides
                    ]
                    list(zip_longest(*steps))
            finally:
                for side in sides:
                    side.stop_cluster()
                print_samples()


def print_samples():
    for name, sides in sorted(samples.items()):
        cells = []
        for rows in sides.values():
            wall, cpu = ([1000 * value for value in column] for column in zip(*rows, strict=True))
            cells.append(f"{median(wall):,.0f} ({max(wall):,.0f}) | {median(cpu):,.0f}")
        print(f"| {name} | {' | '.join(cells)} |")
    print(flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:]) if sys.argv[1:] else run_sdk()
