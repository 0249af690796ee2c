"""Headless Chromium, and the checks that apply to every page."""

import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import sync_playwright

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
CHROMIUM_FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]
TIMEOUT_MS = 90_000
HOSTILE_NAMES = [
    "<script>document.title='x'</script>",
    '"><img src=x onerror=alert(1)>',
    "=cmd|' /C calc'!A0",
    "{{ 7 * 7 }} &amp; \u202eevil",
]
_LIST_NARROW_TEXTS = """() => {
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), range = new Range();
  const texts = [];
  while (walker.nextNode()) {
    range.selectNode(walker.currentNode);
    const lineCount = new Set([...range.getClientRects()].map((box) => box.top)).size;
    const text = walker.currentNode.data.trim();
    if (lineCount > 2 && text.length / lineCount < 10) texts.push(text);
  }
  return texts;
}"""

needs_chromium = pytest.mark.skipif(CHROMIUM is None, reason="no Chromium on PATH")


@contextmanager
def open_page(**options):
    """The page records its `requested_urls`, and its errors and dialogs as `problems`."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM, args=CHROMIUM_FLAGS)
        page = browser.new_page(**options)
        page.set_default_timeout(TIMEOUT_MS)
        page.requested_urls, page.problems = set(), []
        page.on("request", lambda request: page.requested_urls.add(request.url))
        page.on("console", lambda message: page.problems.append(message.text))
        for event in ("dialog", "pageerror"):
            page.on(event, lambda problem: page.problems.append(problem.message))
        yield page
        browser.close()


def read_table(page, table_id):
    rows = page.locator(f"#{table_id} tbody tr")
    return rows.evaluate_all("rows => rows.map(row => [...row.cells].map(cell => cell.textContent.trim()))")


def read_figures(page, section_id):
    terms = page.locator(f"#{section_id} dt")
    return dict(
        terms.evaluate_all("terms => terms.map(term => [term.textContent, term.nextSibling.textContent])")
    )


def download_csv(page, section_id):
    with page.expect_download() as download:
        page.click(f"#{section_id} a[download]")
    return download.value.path().read_text(encoding="utf-8-sig")


def wait_for_banner(page, label, text=""):
    """Wait for the page's own refresh to show it."""
    page.locator("#health").filter(has=page.locator("strong", has_text=label), has_text=text).wait_for()


def assert_layout_is_readable(page):
    for width in (390, 1280):
        page.set_viewport_size({"width": width, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        assert page.evaluate(_LIST_NARROW_TEXTS) == []


def assert_page_is_self_contained(page, url):
    assert page.locator("body script, img").count() == 0
    assert (page.requested_urls, page.problems) == ({url}, [])
