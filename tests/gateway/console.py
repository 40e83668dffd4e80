"""Steps that an investigator takes in the console."""

from axe_playwright_python.sync_playwright import Axe
from playwright.sync_api import expect

from tests.gateway.provider import register_user
from tests.gateway.support import ACCOUNT, NARRATIVE, pause_nodes

BROWSER_PROGRAMS = {
    "chromium": ("chromium", "google-chrome"),
    "firefox": ("firefox-esr", "firefox"),
}
ONE_MATCH = "1 other member has matching records"
TWO_MATCHES = "2 other members have matching records"

expect.set_options(timeout=30_000)


def submit_sign_in(page, subject, **claims):
    register_user(subject, **claims)
    page.context.clear_cookies(name="sessionid")  # The provider's session.
    page.get_by_role("link", name="single sign-on").click()
    page.locator("input[name=sub]").fill(subject)
    page.keyboard.press("Enter")


def sign_in(page, subject, **claims):
    submit_sign_in(page, subject, **claims)
    expect(page.get_by_role("button", name="Sign out")).to_be_visible()


def click_button(scope, name):
    scope.get_by_role("button", name=name).click()


def ask_question(page, question=f"account {ACCOUNT}"):
    page.get_by_label("Question").fill(question)
    page.get_by_role("button", name="Ask all members").dblclick()


def upload_list(page, path):
    page.get_by_role("link", name="Screening").click()
    page.get_by_label("List, as CSV or xlsx").set_input_files(path)
    click_button(page, "Screen the list")


def save_watch(page, question, case_reference=""):
    page.get_by_label("Case reference").fill(case_reference)
    ask_question(page, question)
    click_button(page, "Watch")
    click_button(page, "Save watch")
    page.get_by_role("link", name="Watches").click()


def request_selection(page, question=NARRATIVE):
    """Return once the page has scrolled to the candidates, which a click could otherwise miss."""
    page.get_by_label("Question").fill(question)
    click_button(page, "Ask all members")  # After the scroll, a second click would move the focus.
    expect(page.locator("#selection")).to_be_focused()


def select_candidate(page, text):
    page.locator("#selection").get_by_role("checkbox", name=text).check()


def lose_next_answer(page):
    page.evaluate(
        """() => {
          const originalFetch = fetch;
          window.fetch = async (path, options) => {
            const response = await originalFetch(path, options);
            if (!path.endsWith("/answers")) return response;
            window.fetch = originalFetch;
            throw new TypeError("The response was lost");
          };
        }"""
    )


def expect_heading(page, text=TWO_MATCHES):
    expect(page.locator("#answer-heading")).to_have_text(text)


def get_history_entries(page):
    return page.get_by_role("navigation", name="History").locator(".entry")


def check_accessibility(page):
    """Only Chromium emulates the color scheme, so Firefox checks the light one twice."""
    for color_scheme in ("light", "dark"):
        page.emulate_media(color_scheme=color_scheme)
        results = Axe().run(page)
        assert results.violations_count == 0, results.generate_report()


def check_narrow_layout(page):
    size = page.viewport_size
    page.set_viewport_size({"width": 320, "height": 640})
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
    page.set_viewport_size(size)


def ask_during_pause(page, cluster, silo):
    """`silo` must resume within the reply deadline, so it does not wait for the page's scripts."""
    with (
        page.expect_request("**/wait-for-missed"),
        pause_nodes(cluster, silo),
        page.expect_response(lambda r: r.request.method == "POST" and r.url.endswith("/answers")),
    ):
        click_button(page, "Ask all members")
