"""A victim's case sends none of the victim's details, and a mule's case sends the mule's."""

import pytest

from fedanswer import parse_question
from tests.disclosure.test_linear_time import count_calls
from tests.query.test_asides import list_sent_values

VICTIMS_CASE = (
    "Our customer June Halvorsen was scammed. {} The funds were wired to Devon Pike, account "
    "5501288170, on March 3 and were withdrawn in cash the same day. A recall was sent and the "
    "receiving bank has not yet answered. Has anyone seen this?"
)
VALUES = {
    "phone": "212-555-0199",
    "email": "jh1944@aol.com",
    "address": "22 Oak St, Dayton, OH",
    "account": "7731004599",
    "wallet": "bc1qxy2kgdygjrsqtzq2n0yrf2493p83kkfjhx0wlh",
    "ip": "203.0.113.7",
    "device": "A1B2C3D4E5F6",
}


@pytest.mark.parametrize(
    "statement",
    [
        *["The scammer emailed her at {email}.", "The scammer called her on {phone}, her line."],
        *["The scammer called her cell, {phone}.", "The scammer reached the customer at {phone}."],
        *["We called her at {phone} to confirm.", "She was contacted at {phone} by a fake deputy."],
        *["A courier came to her home at {address}.", "Her mailing address is {address}."],
        *["A courier picked up the cash at her house, {address}.", "Her work email is {email}."],
        *["Phone on file is {phone}.", "Email on file: {email}.", "She called us from {phone}."],
        *["We called {phone}, the number on file.", "Best contact number is {phone}."],
        *["The text was sent to {phone}, her personal number.", "Affected account: {account}."],
        *["The wire was debited from checking {account}.", "Her IRA {account} was emptied."],
        *["She withdrew $9,000 from savings {account}.", "Account {account} was debited $9,500."],
        *["Provisional credit was posted to {account}.", "We opened account {account} for her."],
        *["The fraudster took over account {account}.", "Her daughter can be reached at {phone}."],
        "We closed account {account} and opened new account 7731008812 for her.",
        "Her billing address is {address}.",
        "Her account {account} was emptied. We froze {account} on Monday.",
    ],
)
def test_victims_value_is_listed_and_not_sent(statement):
    statement = statement.format(**VALUES)
    question = VICTIMS_CASE.format(statement)
    assert list_sent_values(question) == ["Devon Pike", "5501288170"]
    notices = [notice.text for notice in parse_question(question).not_searched]
    assert all(value in notices for value in VALUES.values() if value in statement)


@pytest.mark.parametrize(
    "opening",
    [
        "June Halvorsen (victim) sent a wire from {account}.",
        "Our customer was scammed. Phone on file is {phone}. The scammer emailed her at {email}.",
        "Our customer Priya Raman was tricked. A courier came to her house at {address}.",
        "Our customer Halvorsen Dental PC got a fake invoice. Its account {account} was debited.",
        "MBR JUNE HALVORSEN WAS SCAMMED. PHONE ON FILE {phone}. DEBITED FROM CHECKING {account}.",
        "I was scammed last week. The caller reached me at {phone}.",
    ],
)
def test_victim_is_introduced_in_any_words(opening):
    question = opening.format(**VALUES) + VICTIMS_CASE.partition("{}")[2]
    assert list_sent_values(question) == ["Devon Pike", "5501288170"]


@pytest.mark.parametrize(
    "statement",
    [
        *["The scammer called her from {phone}.", "The scammer told her to call him at {phone}."],
        *["She called him at {phone}.", "She emailed the seller at {email}."],
        *["The phone on file was changed to {phone}.", "The new email on file is {email}."],
        *["Her account was taken over. Phone on file is {phone}.", "Their number is {phone}."],
        *["The call came from {phone}, not the number on file.", "His business is at {address}."],
        *["The payee's email on file is {email}.", "Chase says the phone on file is {phone}."],
        *["The scammer met her at {address}.", "The scammer went to his house at {address}."],
        *["She mailed cash to his home at {address}.", "She paid the invoice from {email}."],
        *["She received a wire from account {account}.", "We closed mule account {account}."],
        *["She was sent a check from account {account}.", "He opened account {account} for her."],
        "She was told that Amazon sent a refund from account {account}.",
        "She moved money that came from account {account}.",
        "The check was deposited at our Elm branch. We closed account {account}.",
        "The invoice came from a compromised account, {email}.",
        "The caller said her name was Lisa. Her number is {phone}.",
        "Someone claiming to be the customer called us from {phone}.",
        "The call came from {phone}, her cell phone records show.",
    ],
)
def test_offenders_value_is_sent(statement):
    statement = statement.format(**VALUES)
    expected = {value for value in VALUES.values() if value in statement}
    assert expected.issubset(list_sent_values(VICTIMS_CASE.format(statement)))


@pytest.mark.parametrize(
    "opening",
    [
        "Devon Pike opened a checking account online and deposited six counterfeit checks.",
        "The customer received eleven wires from scam victims and sent them all abroad.",
        "The customer used a fake ID at the branch to open a checking account in May.",
        "Our customer is a scammer who sells puppies that do not exist to people online.",
        "The victim reported that a fraudster opened an account with us in her name.",
        "A victim at another bank was scammed into wiring $9,500 to one of our accounts.",
        "We received a recall from Chase because their customer was scammed last Tuesday.",
    ],
)
def test_institutions_records_of_a_suspect_are_sent(opening):
    records = (
        "Phone on file is {phone}. We called him at 415-555-0134. We closed account {account}."
    )
    question = f"{opening} {records} The balance is now zero. Has anyone seen this?"
    sent = list_sent_values(question.format(**VALUES))
    assert {VALUES["phone"], VALUES["account"]}.issubset(sent)


@pytest.mark.parametrize(
    "line",
    ["Phone on file is {phone}.", "She sent $5 from {account}.", "He called her at {phone}."],
)
def test_four_times_the_values_take_under_six_times_the_calls(line):
    small, large = (VICTIMS_CASE.format(f"{line} ".format(**VALUES) * n) for n in (120, 480))
    count_calls(small, parse_question)
    assert count_calls(large, parse_question) < 6 * count_calls(small, parse_question)


def test_only_the_new_value_of_a_changed_field_is_sent():
    statement = (
        "The caller changed the email from {email} to x9@proton.me and the phone from {phone}"
    )
    question = VICTIMS_CASE.format(statement.format(**VALUES) + " to 415-555-0134.")
    assert list_sent_values(question)[:3] == ["x9@proton.me", "415-555-0134", "Devon Pike"]


@pytest.mark.parametrize(
    "victims_section",
    [
        "Victim info:\nName: Edith Marsh\nPhone: {phone}\nEmail: {email}\nAccount: {account}",
        "VICTIM\nFull name: Edith Marsh\nDOB: 04/11/1949\nAddress: {address}\nCell phone: {phone}",
        "Customer information\nName: Edith Marsh\nAccount #: {account}",
    ],
)
@pytest.mark.parametrize("heading", ["Suspect info:", "SUBJECT", "Receiving Bank", "Wire:", ""])
def test_forms_heading_gives_its_role_to_its_own_fields(victims_section, heading):
    question = (
        f"{victims_section.format(**VALUES)}\n{heading}\nPayee: Kevin Doyle\nAccount: 90417723\n"
        "She sent three wires for a crypto investment in February and cannot withdraw anything."
    )
    assert list_sent_values(question) == ["Kevin Doyle", "90417723"]


@pytest.mark.parametrize("heading", ["WIRE DETAILS\n", "Receiving Bank\n", "Name: Kevin Doyle\n"])
def test_another_heading_or_a_repeated_label_ends_a_section(heading):
    question = f"Victim information\nName: Edith Marsh\n{heading}Account: 90417723\nAny hits?"
    assert "90417723" in list_sent_values(question)
    assert "Edith Marsh" not in list_sent_values(question)


def test_list_below_a_column_heading_is_sent():
    question = "Customer\nDevon Pike\nLena Marchetti\n5501288170"
    assert list_sent_values(question) == ["Devon Pike", "Lena Marchetti", "5501288170"]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_victims_value_whose_owner_is_only_implied_is_not_sent():
    question = VICTIMS_CASE.format("Three ACH debits hit account 7731004599.")
    assert "7731004599" not in list_sent_values(question)


ENDING = (
    " The branch reviewed the activity on March 3 and the funds were withdrawn in cash the same "
    "day. A recall was sent and has not yet been answered. Has anyone seen this?"
)
MARY = "Our customer Mary Halvorsen was scammed."
ROBERT, COMPANY = MARY.replace("Mary", "Robert"), "Our customer Acme Tooling LLC was scammed."


@pytest.mark.parametrize(
    "opening",
    [
        MARY + " The suspect deposited the checks into her account {account} at Chase.",
        MARY + " The caregiver moved $9,000 to her own account {account}.",
        MARY + " The scammer said she worked at the IRS and that her direct line was {phone}.",
        ROBERT + " He called us from {phone} pretending to be the customer.",
        MARY + " The recruiter said she needed a deposit. Her email is {email}.",
        MARY + " The seller asked for Zelle to her phone {phone}.",
        MARY + " She sent $900 after a $1 test credit from account {account}.",
        MARY + " She reported unauthorized ACH debits. Originating account: {account}.",
        MARY + " The customer called us from {phone} but failed verification.",
        ROBERT + " The lender said he needed a fee first. His account is {account}.",
        COMPANY + " Someone asked for payment to their account {account} at Chase.",
        COMPANY + " Hackers sent an invoice with their account {account}.",
        "The victim says that the account was opened in her name. Email on file: {email}.",
        "We are the receiving bank. The victim wired $40,000. Phone on file: {phone}.",
        "A victim at Chase wired $40,000 to an account that we hold. We closed account {account}.",
        "Customer information\nName: Devon Pike\nAccount: {account}\nThe customer is a mule.",
        "Grandson details\nName: Devon Pike\nPhone: {phone}\n",
    ],
)
def test_offenders_value_is_sent_beside_a_victim(opening):
    opening = opening.format(**VALUES)
    (expected,) = (value for value in VALUES.values() if value in opening)
    assert expected in list_sent_values(opening + ENDING)


@pytest.mark.parametrize(
    "statement",
    [
        "The wire was debited from checking 7731004599.",
        "She deposited cash at a Bitcoin ATM. The money was withdrawn from savings 7731004599.",
    ],
)
def test_deceived_customers_source_account_is_not_sent(statement):
    opening = "Our customer Mary Halvorsen had a call. He told her that her money was at risk. "
    assert not list_sent_values(opening + statement + ENDING)


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "opening",
    [
        MARY + " The scammer wanted gift cards. She refused. Her account is {account}.",
        MARY + " The scammer used her account {account}.",
        MARY + " A scammer called her claiming to be from Microsoft. She paid from her account "
        "{account}.",
        MARY + " The scammer had her wire $900. Her account is {account}.",
        "Customer information\nName: Edith Marsh\nAccount: {account}\n\nPayee: Kevin Doyle\n",
        MARY + " She sent a wire. Originating account: {account}.",
        "The victim wired $9,000 after a fake invoice. We closed account {account}.",
    ],
)
def test_victims_value_in_wording_that_also_fits_an_offender_is_not_sent(opening):
    assert VALUES["account"] not in list_sent_values(opening.format(**VALUES) + ENDING)


@pytest.mark.parametrize(
    "statement",
    [
        "The caregiver transferred her savings to her own account {account}.",
        "The caregiver drained her savings into her own account {account}.",
        "The seller provided her account number {account} for the deposit.",
        "The seller emailed her account number {account} for the deposit.",
        "The caller left her number {phone} for a callback.",
        "The recruiter shared her email {email} for the paperwork.",
        "The seller had her wire $4,200 to her account {account}.",
        "The caller told her to call her back at {phone}.",
        "The seller had her account {account} at Chase.",
        "The seller had her pay a $500 deposit into her account {account}.",
        "The seller had her send $500 to her checking account {account}.",
        "The scammer made her buy Bitcoin and send it to her wallet {wallet}.",
        "The scammer had her buy gift cards and text the codes to her number {phone}.",
        "The seller sent her instructions to wire $9,000 to her account {account}.",
        "The fraudster logged into her account with IP {ip}.",
        "The fraudster took over her account with email {email}.",
        "The caller had her install AnyDesk. She said she was from Microsoft and her number is "
        "{phone}.",
        "The fraudster contacted her pretending to be her niece and asked for money to her "
        "account {account}.",
        "The seller sent her checking account {account} for the deposit.",
        "The caregiver moved the funds into her account {account}.",
        "The seller had her wire $4,200 to her checking account number {account}.",
        "The seller had her wire $4,200. Her account is {account} at Chase.",
        "The caregiver took over her finances and deposited the checks in her account {account} "
        "at Chase.",
        "The fraudster logged into her account at IP {ip}.",
        "The fraudster logged into her account on device {device}.",
        "The recruiter contacted her on LinkedIn. Her email is {email}.",
        "The caller told her she was from Amazon. Her number is {phone}.",
    ],
)
def test_offenders_value_after_a_verb_and_possessive_her_is_sent(statement):
    statement = statement.format(**VALUES)
    (expected,) = (value for value in VALUES.values() if value in statement)
    assert expected in list_sent_values(f"{MARY} {statement}{ENDING}")


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "statement",
    [
        "We gave provisional credit for the transfer to account {account}.",
        "We refunded $900 sent to account {account}.",
        "The receiving account {account} was emptied the same day.",
        "We closed account {account}, which received the funds.",
        "The customer called {phone} and reached a fake help desk.",
        "She called {phone} and reached a fake help desk.",
        "The caller asked her to Zelle her at {phone}.",
        "The seller told her to pay her at {email}.",
        "The seller asked her to send the money to her account {account}.",
        "The recruiter told her that her email was {email}.",
    ],
)
def test_offenders_value_in_wording_that_also_fits_a_victim_is_sent(statement):
    assert list_sent_values(f"{MARY} {statement.format(**VALUES)}{ENDING}")


@pytest.mark.parametrize(
    "statement",
    [
        "He called {phone}, her cell, and demanded payment.",
        "He called {phone}, the customer's cell, and demanded payment.",
        "He called {phone} from 415-555-0134 and demanded payment.",
    ],
)
def test_number_that_an_offender_called_is_not_sent(statement):
    opening = "Our customer June Roe was scammed by a man posing as an IRS agent."
    assert VALUES["phone"] not in list_sent_values(
        f"{opening} {statement.format(**VALUES)}{ENDING}"
    )


@pytest.mark.parametrize(
    "statement",
    [
        "The phone on file is {phone}, which the fraudster added on March 2.",
        "The phone on file, {phone}, was added by the fraudster the day before.",
        "The phone on file is {phone}. She does not recognize it.",
        "Phone on file: {phone}. Email on file: {email}. Both were changed on Monday.",
        "The receiving bank told us the phone on file is {phone}.",
        "The phone on file is {phone}. The fraudster changed her password and phone.",
        "The phone on file is {phone}. The fraudster changed her password. He also updated it.",
        "The phone on file is {phone}. She did not recognize the number.",
        "Chase confirmed that the phone on file is {phone}.",
        "The email on file is {email}. The fraudster changed the password on May 3 along with the "
        "email.",
        "The email on file is {email}. The fraudster changed her password on May 3 and email on "
        "May 4.",
        "The phone on file is {phone}. The fraudster changed the password on May 3, then the phone "
        "number.",
        "Phone on file: {phone}. Logs show an update to the phone on May 3 from a new device.",
        "The phone on file is {phone} after an update on May 3 that she did not make.",
        "Phone on file: {phone}. The fraudster changed the password on Monday and the phone on "
        "Tuesday.",
    ],
)
def test_contact_on_file_that_is_disputed_or_from_another_bank_is_sent(statement):
    expected = VALUES["phone" if "{phone}" in statement else "email"]
    assert expected in list_sent_values(f"{MARY} {statement.format(**VALUES)}{ENDING}")


@pytest.mark.parametrize(
    "statement",
    [
        "The scammer hacked her email {email}.",
        "The scammer changed her password. Her account is {account}.",
        "The scammer emailed her yesterday. Her account is {account}.",
        "The scammer drained her account {account}.",
        "The scammer sent her a link. Her email is {email}.",
        "The scammer told her to buy gift cards. Her account is {account}.",
        "The scammer called her twice. She paid from her own account {account}.",
        "The phone on file is {phone}. We changed her password.",
        "The account on file is {account}. The fraudster changed her password.",
        "Phone on file is {phone}. She did not recognize the wire.",
        "Phone on file is {phone}. The fraudster added a new payee.",
        "Phone on file is {phone}. We will send an update tomorrow.",
        "The fraudster took over her account {account}.",
        "The fraudster logged into her account {account}.",
        "The fraudster gained access to her account {account}.",
        "The scammer had her wire $4,200 from her account {account}.",
        "The scammer made her withdraw $9,000 from her savings account {account}.",
        "A scammer called her claiming to be a technician. She paid from her account {account}.",
        "The receiving account {account} was debited for the returned check.",
        "The fraudster hacked into her online banking account {account}.",
        "The phone on file is {phone}. The fraudster changed her password on May 3.",
        "The scammer told her to move the money to her savings account {account}.",
        "The scammer told her to send $900 from her account {account}.",
        "The scammer told her that her account {account} was compromised.",
        "The scammer told her that her email {email} was hacked.",
        "The scammer called her at {phone}.",
        "Provisional credit was sent to account {account}.",
        "We refunded $900 to account {account}.",
        "Provisional credit has been paid to account {account}.",
        "Provisional credit sent to account {account}.",
        "Provisional credit will be transferred to checking {account}.",
        "We refunded the payment to checking {account}.",
        "We opened a new account {account}, which received her funds on Monday.",
        "She wired $4,200 from account {account}, which had received the funds a day earlier.",
        "Customer called {phone} to report the fraud.",
        "She called us from {phone}, claiming to be the victim of a Zelle scam.",
        "The scammer told her to send money to her phone number {phone} to reverse the fraud.",
        "The scammer told her to Zelle $2,000 to her email {email} to reverse the fraud.",
        "The scammer told her that her number was {phone} and read back her address.",
        "The fraudster logged into her email {email}.",
        "We refunded the wire fee to account {account}.",
        "Account {account} was emptied the same day.",
        "The teller called {phone} to confirm.",
        "She called {phone}, her own number, to test it.",
        "The customer called from {phone}, the number on file.",
        "She called us from {phone} claiming a loss.",
        "We confirmed the phone on file, {phone}.",
        "She reported it on Monday. Phone on file is {phone}.",
    ],
)
def test_victims_value_after_object_her_or_undisputed_on_file_is_not_sent(statement):
    assert not list_sent_values(f"{MARY} {statement.format(**VALUES)}{ENDING}")


CUSTOMER_FORM = "Customer information\nName: Devon Pike\nPhone: 212-555-0199\n\n"


@pytest.mark.parametrize(
    "statement",
    [
        "Beneficiary: Kestrel Motors LLC\n\nOur customer is laundering money through wires.",
        "Beneficiary: Kestrel Motors LLC\n\nThe wires do not fit his stated income.",
        "He got a loan with fake pay stubs.",
        "Suspect activity: kiting\n",
        "Payee: Kestrel Motors LLC\nLoss amount: $4,200\n",
        "Payee: Kestrel Motors LLC\n\nCustomer disputes every charge that he makes.",
        "Payee: Devon Pike\n\nHe deposited a stolen check. The customer disputes the item.",
        "Our customer is laundering money for a scammer.",
    ],
)
def test_accused_customer_below_a_heading_is_sent(statement):
    assert VALUES["phone"] in list_sent_values(CUSTOMER_FORM + statement + ENDING)


@pytest.mark.parametrize(
    "statement",
    [
        "Suspect: Kevin Doyle\n",
        "Payee: Kevin Doyle\nType: romance scam\n",
        "Beneficiary: Kevin Doyle\nHe lost $9,000.",
        "He got a fake invoice.",
        "Suspect phone: 415-555-0134\n",
        "Payee: Kevin Doyle\nSummary: A check was washed. Customer disputes the item.",
        "Beneficiary: Kevin Doyle\nHe wired $18,400 after receiving altered wire instructions.",
    ],
)
def test_harmed_customer_below_a_heading_is_not_sent(statement):
    assert VALUES["phone"] not in list_sent_values(CUSTOMER_FORM + statement + ENDING)


@pytest.mark.parametrize(
    "question",
    [
        "Has anyone had a scam where the payee was our customer Devon Pike?",
        "Our customer Devon Pike wrote a bad check. Has anyone seen them?",
    ],
)
def test_customer_who_is_the_payee_or_wrote_a_bad_check_is_sent(question):
    assert list_sent_values(question) == ["Devon Pike"]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_victims_contact_is_not_sent_after_a_change_from_another_address():
    statement = (
        " Phone on file is {phone}. The fraudster changed the password from a new IP address."
    )
    assert not list_sent_values(MARY + statement.format(**VALUES) + ENDING)
