"""A cluster directory that is driven only through the `fedanswer` command and the REST API."""

import json
import subprocess
import sys
import tomllib
from urllib.request import ProxyHandler, Request, build_opener

ALDER, BIRCH, CEDAR = MEMBERS = ("alder-bank", "birch-bank", "cedar-bank")
IDENTIFIER_QUESTION = "Who has seen account 7731-0045-9921 or phone (415) 555-0134?"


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

    def run_silo_command(self, member, command, *arguments):
        config_file = f"members/{member}/silo.toml"
        return self.run_command("silo", command, "--config", config_file, *arguments)

    def run_request(self, *arguments):
        """Run `ask` or `fetch` as the investigator alice of ALDER, and return the JSON text."""
        options = ("--profile", f"members/{ALDER}/profile.toml", "--investigator", "alice")
        return self.run_command(*arguments, *options, "--json")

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

    def call_gateway(self, path, body=None):
        """GET `path`, or POST `body` to it, as the investigator alice."""
        config_directory = self.directory / "nodes/gateway"
        config = tomllib.loads((config_directory / "gateway.toml").read_text())
        token = (config_directory / config["local_token_file"]).read_text().strip()
        request = Request(
            f"http://{config['listen_address']}/api/v1/{path}",
            data=json.dumps(body).encode() if body else None,
            headers={
                "Authorization": f"Bearer {token}",
                "Content-Type": "application/json",
                "X-Investigator": "alice",
            },
        )
        with build_opener(ProxyHandler({})).open(request, timeout=60) as response:
            return json.load(response)
