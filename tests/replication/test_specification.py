import shutil

import pytest

from verification.check_model import check_model, is_verified

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="requires spin and gcc"
)


def test_recovery_and_fencing_are_safe():
    report = check_model(["FAULTS=1"])
    assert is_verified(report), report


@pytest.mark.parametrize("definition", ["USE_VECTORS=0", "CHECK_FENCES=0", "COPY_FENCES=0"])
def test_model_checker_detects_a_removed_safeguard(definition):
    report = check_model(["FAULTS=1", definition])
    assert "assertion violated" in report
    assert not is_verified(report)


def test_majority_of_new_disks_loses_nothing_only_because_it_needs_consent():
    definitions = ["FAULTS=2", "USE_READER=0", "LOSE_MAJORITY=1"]
    report = check_model(definitions)
    assert is_verified(report), report
    assert "assertion violated" in check_model([*definitions, "NEED_CONSENT=0"])


@pytest.mark.parametrize("safeguard", ["CHECK_TICKET", "CONFIRM_REVOCATION"])
def test_takeover_loses_no_write_only_because_of_its_safeguards(safeguard):
    report = check_model([f"{safeguard}=1"], "takeover.pml")
    assert is_verified(report), report
    assert "assertion violated" in check_model([f"{safeguard}=0"], "takeover.pml")
