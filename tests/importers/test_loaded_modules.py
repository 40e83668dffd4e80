import subprocess
import sys

PROGRAM = """
import sys
import fedanswer.cli.silo
print("fedanswer.member.importers.files" in sys.modules)
from fedanswer.importers import read_documents
print(len(list(read_documents(sys.argv[1:]))), sorted({"numba", "numpy"} & sys.modules.keys()))
"""


def test_silo_commands_load_no_reader_and_text_readers_no_numpy(tmp_path):
    (tmp_path / "a.csv").write_text("id,text\n1,A note.\n")
    (tmp_path / "b.jsonl").write_text('{"id": "2", "text": "Another note."}\n')
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, tmp_path], text=True)
    assert output == "False\n2 []\n"
