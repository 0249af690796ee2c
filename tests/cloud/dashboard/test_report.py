"""report.html of a real simulation, in headless Chromium."""

import csv
import io

from maskvote.cloud.api.dashboard.report import RunResults, write_report
from tests.cloud.dashboard import browser
from tests.cloud.dashboard.browser import HOSTILE_NAMES, read_figures, read_table
from tests.cloud.dashboard.large_fleet import DISTRICT_NAMES, create_overview
from tests.simulation.scenario_runs import read_summary, run_command, write_scenario


@browser.needs_chromium
def test_report_shows_the_results_the_faults_the_attack_and_the_promises(tmp_path):
    scenario = write_scenario(
        tmp_path,
        rounds=3,
        fleet={"sensors": 30, "districts": 3},
        attack=[{"kind": "bit_flip", "start_round": 2}],
        fault=[{"round": 2, "target": "gateway:1", "action": "kill", "duration_s": 0.2}],
    )
    process = run_command("simulate", scenario, "--output-directory", tmp_path / "run")
    assert process.returncode == 0, process.stderr
    summary, report_file = read_summary(tmp_path / "run"), tmp_path / "run/report.html"
    with browser.open_page() as page:
        page.goto(report_file.as_uri())
        figures = read_figures(page, "results")
        assert figures["Version 0's accuracy"] == f"{summary['initial_balanced_accuracy']:.1f}%"
        assert figures["Final accuracy"] == f"{summary['balanced_accuracy']:.1f}%"
        assert page.locator("#accuracy polyline").count() == 2
        assert page.locator("#roc polyline").bounding_box()["height"] > 50
        districts = read_table(page, "district-results")
        assert (len(districts), districts[0][2]) == (3, figures["Worst district"])
        assert summary["sensors_with_final_version"] == 30
        assert [row[6] for row in read_table(page, "districts")] == ["100.0%"] * 3
        assert read_table(page, "attacks") == [["bit_flip", "none", "2 to the end", "3", "0"]]
        started, ended = read_table(page, "faults")
        assert started[1:] == ["gateway-1", "kill", "started in round 2"] and ended[3].startswith("ended")
        assert [row[:2] for row in read_table(page, "promises")] == [
            [row["name"], "kept"] for row in summary["promises"]
        ]
        assert page.locator("#promise-table").evaluate("table => table.scrollHeight == table.clientHeight")
        assert f"{summary['radio_seconds_worst_hour']:.1f} of 30 s" in page.inner_text("#radio")

        def show_report(overview, **changes):
            suspects = overview and overview.suspects
            run = RunResults(
                title=HOSTILE_NAMES[0],
                summary=summary | changes,
                radio_budget_s=30,
                attackers={1},
                suspects=suspects,
            )
            write_report(report_file, overview, run)
            page.reload()
            assert page.title() == f"maskvote: {run.title}"
            browser.assert_page_is_self_contained(page, page.url)

        broken = [row | {"is_kept": False} for row in summary["promises"]]
        show_report(None, violations=HOSTILE_NAMES, promises=broken)
        assert page.text_content("#health.stalled span") == "\n".join(HOSTILE_NAMES)
        assert {row[1] for row in read_table(page, "promises")} == {"broken"}
        for key, state in (("stall_reason", "stalled"), ("release_note", "warning")):
            show_report(None, **{key: "the cause"})
            assert page.text_content(f"#health.{state} span") == "the cause"

        show_report(None, district_results=[summary["district_results"][0] | {"leak_recall": None}])
        assert read_table(page, "district-results")[0][2:4] == ["n/a", "n/a"]
        one_label = {"district_id": "one label", "balanced_accuracy": None, "leak_recall": None}
        show_report(None, district_results=[summary["district_results"][0] | row for row in (one_label, {})])
        assert read_table(page, "district-results")[1][0] == "one label"

        results = [summary["district_results"][0] | {"district_id": name} for name in DISTRICT_NAMES]
        show_report(create_overview(), district_results=results)
        assert [row[0] for row in read_table(page, "district-results")] == DISTRICT_NAMES
        assert [row[-1] for row in read_table(page, "suspect-sensors")[:2]] == ["honest", "attacker"]
        browser.assert_layout_is_readable(page)
        rows = list(csv.DictReader(io.StringIO(browser.download_csv(page, "suspects"))))
        assert [row["district_id"].removeprefix("'") for row in rows] == DISTRICT_NAMES[:100]
