"""Runs the sections of the operator guide on the machines that their code blocks name."""

import json
import re
import sys

from tests.deployment import connect_proxy
from tests.deployment.machines import REPOSITORY, Network, create_environment

GUIDE = (REPOSITORY / "docs/operator-guide.md").read_text()
VARIABLES = dict(re.findall(r"^\| `([A-Z_]+)` \|.*\| `([^`]+)` \|$", GUIDE, re.MULTILINE))
VARIABLES["WORD_VECTOR_DIGEST"] = "none"  # The machines cannot reach the model hub.
# A fifth machine has no store, as the section "Add aggregators" describes.
VARIABLES["AGGREGATORS"] += " --aggregator 10.0.0.14:7001"
GUIDE = GUIDE.replace("public/root-3.pem", "public/root-3.pem --platform-root public/root-4.pem")
# A step is a block that starts with "# On MACHINES", or a sentence "Then [...](#SECTION)".
STEP = re.compile(r"```sh\n# On ([^\n]+)\n(.*?)```|Then \[[^\]]+\]\(#([\w-]+)\)", re.DOTALL)
STEPS_BY_SECTION = {
    section.partition("\n")[0].lower().replace(" ", "-"): steps
    for section in GUIDE.split("\n## ")
    if (steps := STEP.findall(section))
}


class Deployment(Network):
    def __init__(self, directory):
        super().__init__(directory, create_environment(**VARIABLES))
        self.members = {}
        self.completed_sections = set()

    def create_machines(self):
        self.operator = self.add_machine("operator", {"outside": "10.0.0.2"})
        self.replicas = [
            self.add_machine(f"replica-{slot}", {"outside": f"10.0.0.1{slot}"}, SLOT=str(slot))
            for slot in (0, 1, 2, 4, 3)
        ]
        proxy = self.add_machine("proxy", {"outside": "10.0.0.23", "inside": "10.0.1.1"})
        arguments = ["10.0.1.1", "3128", "silo:p@ss"]
        proxy.start_process("proxy", [sys.executable, connect_proxy.__file__, *arguments])
        self.add_member("first-bank", {"outside": "10.0.0.21"})
        self.add_member("second-bank", {"outside": "10.0.0.22"})
        proxy_url = "http://silo:p%40ss@10.0.1.1:3128"
        self.add_member("third-bank", {"inside": "10.0.1.2"}, PROXY=proxy_url)

    def add_member(self, name, address_by_bridge, **variables):
        machine = self.add_machine(name, address_by_bridge, MEMBER=name, **variables)
        document = {"id": "CASE-1", "text": f"A client of {name} paid account 7731-0045-9921."}
        (machine.directory / "documents.jsonl").write_text(json.dumps(document))
        self.members[name] = machine
        return machine

    def run_section(self, section, only_machine=None):
        for group, block, linked_section in STEPS_BY_SECTION[section]:
            if linked_section:
                self.run_section(linked_section)
                continue
            for machine in self._select_machines(group):
                if only_machine in (None, machine):
                    for command in block.replace("\\\n", "").splitlines():
                        machine.run_command(command)
        self.completed_sections.add(section)

    def _select_machines(self, group):
        members = list(self.members.values())
        # The guide suspends and removes second-bank, which therefore signs nothing.
        signers = [machine for name, machine in self.members.items() if name != "second-bank"]
        joining_members = [machine for machine in members if not machine.services]
        return {
            "the operator": [self.operator],
            "each replica": self.replicas,
            "the spare": self.replicas[-1:],
            "each member": members,
            "each joining member": joining_members,
            "any member": members[:1],
            "a majority of members": signers[: (len(members) - len(joining_members)) // 2 + 1],
        }[group]
