"""A cluster directory that is driven only through the `fedanswer` command and the REST API."""

import base64
import json
import subprocess
import sys
import time
import tomllib
from urllib.request import ProxyHandler, Request, build_opener

ALDER, BIRCH, CEDAR = MEMBERS = ("alder-bank", "birch-bank", "cedar-bank")
IDENTIFIER_QUESTION = "Who has seen account 7731-0045-9921 or phone (415) 555-0134?"
LIST_FILE = "list.csv"
# Stands for the cluster's directory in a fixture's absolute paths.
DIRECTORY_PLACEHOLDER = "/CLUSTER_DIRECTORY"


class Deployment:
    """The cluster in `directory`, which is also the working directory of every command."""

    def __init__(self, directory, environment=None):
        self.directory = directory
        self.environment = environment

    def run_command(self, *arguments, expected_exit_code=0):
        """Return standard output, without newline translation."""
        result = subprocess.run(
            [sys.executable, "-m", "fedanswer", *arguments],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
        )
        output = result.stdout.decode()
        assert result.returncode == expected_exit_code, (arguments, output, result.stderr.decode())
        return output

    def run_cluster_command(self, command, *arguments):
        return self.run_command("cluster", command, self.directory, *arguments)

    def run_silo_command(self, member, command, *arguments, **options):
        config_file = f"members/{member}/silo.toml"
        return self.run_command("silo", command, "--config", config_file, *arguments, **options)

    def run_request(self, *arguments):
        """Run `ask` or `fetch` as the investigator alice of ALDER, and return the JSON text."""
        options = ("--profile", f"members/{ALDER}/profile.toml", "--investigator", "alice")
        return self.run_command(*arguments, *options, "--json")

    def relocate_paths(self, old_directory, new_directory):
        for pattern in (
            "cluster.json",
            "nodes/*/replica.toml",
            "data/*/last-backup-parent",
            "archives/*/identity.json",
        ):
            for path in self.directory.glob(pattern):
                path.write_text(path.read_text().replace(str(old_directory), str(new_directory)))

    def get_nodes(self):
        status = json.loads(self.run_cluster_command("status", "--json"))
        return {node["name"]: node for node in status["nodes"]}

    def get_silo_status(self, member):
        return json.loads(self.run_silo_command(member, "status", "--json"))

    def find_cited_documents(self, question):
        """Ask `question`, and return {member: {reference: document ID}}."""
        answer = json.loads(self.run_request("ask", question, "--wait-for-all"))
        assert answer["contributed"] == list(MEMBERS), answer["audit"]["outcomes"]
        documents = {}
        for citation in answer["citations"]:
            member, reference = citation["silo"], citation["reference"]
            document_id = self.run_silo_command(member, "resolve", reference).strip()
            documents.setdefault(member, {})[reference] = document_id
        return documents

    def export_release_log(self, member, **options):
        return self.run_silo_command(member, "export-log", "--format", "jsonl", **options)

    def run_screening(self, output_file, expected_exit_code=0):
        """Run `screen` on LIST_FILE. It resumes from the progress file of `output_file`."""
        arguments = ("screen", LIST_FILE, "--profile", "alice.toml", "--output", output_file)
        self.run_command(*arguments, expected_exit_code=expected_exit_code)

    def run_gateway_screening(self, **fields):
        """Upload LIST_FILE, and return the screening's status once it has finished or stopped."""
        content = base64.b64encode((self.directory / LIST_FILE).read_bytes()).decode()
        body = {"file_name": LIST_FILE, "content": content} | fields
        status = self.call_gateway("screenings", body)
        while status["state"] == "running":
            time.sleep(0.1)
            status = self.call_gateway(f"screenings/{status['id']}")
        return status

    def call_gateway(self, path, body=None, investigator="alice"):
        """GET `path`, or POST `body` to it. Return decoded JSON, or else text."""
        config_directory = self.directory / "nodes/gateway"
        config = tomllib.loads((config_directory / "gateway.toml").read_text())
        token = (config_directory / config["local_token_file"]).read_text().strip()
        request = Request(
            f"http://{config['listen_address']}/api/v1/{path}",
            data=json.dumps(body).encode() if body is not None else None,
            headers={
                "Authorization": f"Bearer {token}",
                "Content-Type": "application/json",
                "X-Investigator": investigator,
            },
        )
        with build_opener(ProxyHandler({})).open(request, timeout=60) as response:
            is_json = response.headers.get_content_type() == "application/json"
            return json.load(response) if is_json else response.read().decode("utf-8-sig")
