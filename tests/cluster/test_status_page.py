"""The monitors' status page in headless Chromium. Screenshots are left in each test's directory."""

import json
import random
import urllib.request

import pytest
from backup_support import TARGET, BackupTarget
from browser_support import click_element, get_page_url, select_texts, start_browser, wait_for_text
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from monitoring_support import fetch_document
from selenium.webdriver import ActionChains, Keys
from status_fixture import scale_page_data, serve_page
from verified_load import NEW_BLOCK, connect_nbd, is_completed, start_write, write_range

MARKUP = "<img src=x onerror=alert(1)></h4>&amp;"


@pytest.fixture
def browser(tmp_path):
    with start_browser() as driver:
        yield driver
        driver.save_screenshot(str(tmp_path / "page.png"))


def test_page_follows_failure_and_keeps_names_as_text(start_cluster, start_load, browser):
    cluster = start_cluster(servers=4, server_argument=f"--rack={MARKUP}")
    start_load(cluster.create_and_attach_volume(16 * MIB))
    browser.get(get_page_url(cluster.list_processes()["monitor-1"]))
    wait_for_text(browser, "#health", "Healthy")
    wait_for_text(browser, "#volumes td", "disk")
    wait_for_text(browser, "#slow-servers td", MARKUP)
    assert select_texts(browser, ".rack-name") == [MARKUP]
    assert len(select_texts(browser, "#charts svg")) == 4

    cluster.kill_processes("server-4")
    wait_for_text(browser, "#problems li", "server 4 is down")
    wait_for_text(browser, "#health", "Degraded")
    assert select_texts(browser, ".server.failure b") == ["4 · host-4"]
    assert select_texts(browser, "main img") == []
    # A script error, a missing file or a blocked external resource would be logged.
    assert browser.get_log("browser") == []

    cluster.kill_processes("monitor-1")
    wait_for_text(browser, "#notice", "This monitor does not answer. The figures below are")
    assert select_texts(browser, "#health") == ["Unknown"]


def test_follower_page_outlasts_leader_and_reports_loss_of_etcd(start_cluster, browser):
    cluster = start_cluster(servers=3, monitors=3)
    processes = cluster.list_processes()
    leader_address = cluster.get_status()["leader"]
    leader, follower, _ = sorted(
        cluster.get_names("monitor"), key=lambda name: processes[name]["address"] != leader_address
    )
    browser.get(get_page_url(processes[follower]))
    wait_for_text(browser, "#origin", leader_address)

    cluster.kill_processes(leader)
    wait_for_text(browser, "#origin", cluster.get_status()["leader"])
    cluster.kill_processes(*cluster.get_names("etcd"))
    wait_for_text(browser, "#health", "Unknown")
    assert len(select_texts(browser, "#charts svg")) == 4

    wait_until(
        lambda: "error" in json.loads(fetch_document(cluster, follower, "/status.json")[1]),
        "the monitor has no status",
    )
    browser.get(get_page_url(processes[follower]) + "#server/2")
    browser.refresh()
    wait_for_text(browser, "#detail-body", "No leading monitor answers")
    wait_for_text(browser, "#notice", "The figures below are")


def test_poll_keeps_a_selection_and_a_click_in_progress(start_cluster, browser):
    """STATUS-67."""
    cluster = start_cluster(servers=3)
    cluster.create_and_attach_volume(MIB)
    cluster.kill_processes("gateway-1")
    browser.get(get_page_url(cluster.list_processes()["monitor-1"]) + "#gateway/gateway-1")
    wait_for_text(browser, "#detail dl", "Their namesdisk")
    wait_for_text(browser, "#problems li", "gateway-1")

    def wait_for_two_polls():
        script = "return performance.getEntriesByName(location.origin + '/status.json').length"
        poll_count = browser.execute_script(script)
        wait_until(lambda: browser.execute_script(script) >= poll_count + 2, "the page polls")

    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#totals dt'))")
    wait_for_two_polls()
    assert browser.execute_script("return getSelection().toString()") == "Servers up"

    ActionChains(browser).click_and_hold(
        browser.find_element("css selector", "#detail dd a")
    ).perform()
    wait_for_two_polls()
    ActionChains(browser).release().perform()
    wait_for_text(browser, "#detail-title", "Volume disk")


def search_links(browser, text):
    """Returns the texts of the results' links."""
    field = browser.find_element("css selector", "#search input")
    field.clear()
    field.send_keys(text, Keys.ENTER)
    title = f"Search for {text}"
    wait_until(lambda: select_texts(browser, "#detail-title") == [title], f"the title is {title}")
    return select_texts(browser, "#detail td a")


def test_search_ignores_case_and_accepts_nouns(start_cluster, browser):
    cluster = start_cluster(servers=4, gateways=2)
    for name in ("Web-1", "wEB-2", "web-1", "wet"):
        cluster.create_volume(name, MIB)
    cluster.attach_volume("web-1", "--gateway", "gateway-2")
    browser.get(get_page_url(cluster.list_processes()["monitor-1"]))
    wait_for_text(browser, "#health", "Healthy")

    assert search_links(browser, "WEB") == ["Web-1", "wEB-2", "web-1"]
    assert search_links(browser, "volume web-2") == ["wEB-2"]
    for text in ("server 3", "Server  3", "server-3", "3 · host-3", "HOST-3"):
        assert search_links(browser, text) == ["3 · host-3"]
    for text in ("server 9", "x" * 500, MARKUP, "a+b%"):
        assert search_links(browser, text) == []
    assert select_texts(browser, "main img") == []
    wait_until(lambda: len(cluster.query_json("gateway", "list")) == 2, "both gateways report")
    assert search_links(browser, "GATE") == ["gateway-1", "gateway-2"]
    assert search_links(browser, "gateway gateway-2") == ["gateway-2"]
    click_element(browser, "#detail td a")
    wait_for_text(browser, "#detail dl", "Volumes1")
    browser.get(browser.current_url.replace("gateway/gateway-2", "volume/Web-1"))
    wait_for_text(browser, "#detail dl", "Holderdetached")
    assert browser.get_log("browser") == []


def test_page_shows_used_space_sites_and_backups(start_cluster, browser, tmp_path):
    cluster = start_cluster(servers=3, sites=3)
    handle = connect_nbd(cluster.create_and_attach_volume(16 * MIB))
    write_range(handle, 0, random.randbytes(3 * MIB))
    BackupTarget(cluster, tmp_path).create_backup("disk")
    options = ("--prefix", "di", "--every", "1h", "--keep", "2", "--to", TARGET)
    cluster.run_kobalt("backup", "policy", "create", "hourly", *options)
    browser.get(get_page_url(cluster.list_processes()["monitor-1"]) + "#volume/disk")

    wait_for_text(browser, "#detail dl", "Used, with snapshots3 MiB")
    sites = sorted(server["site"] for server in cluster.list_servers().values())
    wait_for_text(browser, "#detail dd", ", ".join(sites))
    assert select_texts(browser, "#sites td a") == sites
    wait_for_text(browser, "#backups tr", "hourly10")
    assert select_texts(browser, "#detail td:nth-child(2)") == ["hourly", "\N{EN DASH}"]
    assert select_texts(browser, "#detail td:nth-child(3)")[1].endswith(" ago")
    assert select_texts(browser, "#stall:not([hidden])") == []


def test_stall_lists_every_volume_by_hypervisor(start_cluster, browser, tmp_path):
    cluster = start_cluster(
        servers=6, gateways=3, partitions=64, server_argument="--throttle-disks"
    )
    names = [f"vm-{index:02}" for index in range(12)]
    handles = []
    for index, name in enumerate(names):
        cluster.create_volume(name, 16 * MIB)
        address = cluster.attach_volume(name, "--gateway", f"gateway-{index // 6 + 1}")
        handles.append(connect_nbd(address))
        write_range(handles[-1], 0, random.randbytes(8 * MIB))
    throttle_paths = [
        path.with_suffix(".throttle")
        for name in cluster.get_names("server")
        for path in cluster.get_disk_paths(name)
    ]
    for path in throttle_paths:
        path.write_text(f"{MIB // 4} 0")
    cluster.run_kobalt("server", "drain", "6")
    wait_until(
        lambda: (cluster.get_status()["rebuild"] or {}).get("remaining_seconds"),
        "the moves have an estimate",
    )

    # Every partition loses its quorum.
    stopped_names = cluster.get_names("server")[:5]
    cluster.kill_processes(*stopped_names)
    cookies = [start_write(handle, 0, NEW_BLOCK) for handle in handles]
    cluster.wait_for_problem("partitions have no quorum")
    assert cluster.get_status()["rebuild"]["remaining_seconds"] == 0
    browser.get(get_page_url(cluster.list_processes()["monitor-1"]))
    wait_for_text(browser, "main > :first-child h2", "12 volumes on 2 hypervisors")
    assert select_texts(browser, "#stall dt") == ["gateway-1 (6)", "gateway-2 (6)"]
    assert select_texts(browser, "#stall dd a") == names
    assert "left" not in select_texts(browser, "#rebuild-text")[0]
    wait_for_text(browser, "#problems li .note", "Start the servers that are down")
    click_element(browser, "#stall dd:last-child a:last-child")
    wait_for_text(browser, "#detail dd", "waiting for")
    assert "idle" not in select_texts(browser, "#detail dd")
    browser.save_screenshot(str(tmp_path / "stall.png"))

    for path in throttle_paths:
        path.unlink()
    cluster.start_processes(*stopped_names)
    for handle, cookie in zip(handles, cookies, strict=True):
        assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    wait_until(lambda: select_texts(browser, "#stall[hidden]"), "the list disappears")


def test_search_and_details_work_by_keyboard_on_a_phone(start_cluster, start_load, browser):
    cluster = start_cluster(servers=4, monitors=3)
    name = "customer-" + "x" * 50
    start_load(cluster.create_and_attach_volume(16 * MIB, name))
    cluster.create_volume("other", MIB)
    cluster.kill_processes("server-4", cluster.find_leader_name())
    url = get_page_url(cluster.list_processes()[cluster.find_leader_name()])
    screen = {"width": 360, "height": 2400, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    browser.get(url)
    wait_for_text(browser, "#volumes td", name)

    ActionChains(browser).send_keys(Keys.TAB, "cust", Keys.ENTER).perform()
    wait_for_text(browser, "#detail:focus td", name)
    assert select_texts(browser, "#detail td a") == [name]
    ActionChains(browser).send_keys(Keys.TAB, Keys.TAB, Keys.ENTER).perform()
    wait_for_text(browser, "#detail dd", "gateway-1")
    assert browser.current_url == f"{url}#volume/{name}"

    browser.get(f"{url}#server/2")
    browser.refresh()
    wait_for_text(browser, "#detail td", str(cluster.get_disk_paths("server-2")[0]))
    assert (
        browser.execute_script(
            "return [...document.querySelectorAll('html, td, dd, li')]"
            ".filter(e => e.scrollWidth > e.clientWidth).map(e => e.outerHTML.slice(0, 80))"
        )
        == []
    )
    assert browser.get_log("browser") == []


def fetch_page_data(cluster):
    data_url = get_page_url(cluster.list_processes()["monitor-1"]) + "status.json"

    def fetch_data():
        with urllib.request.urlopen(data_url) as response:
            data = json.load(response)
        return data if data.get("servers") else None

    return wait_until(fetch_data, "status.json lists servers")


def test_thousand_servers_fit_on_one_screen(start_cluster, browser, tmp_path):
    data = fetch_page_data(start_cluster(servers=3))
    scale_page_data(data, server_count=1000, down_ids=[77, *range(401, 421)])
    data["status"]["problems"].insert(0, MARKUP)
    data["servers"][500].update(problems=[MARKUP], host=MARKUP)
    with serve_page(tmp_path / "page", data) as url:
        browser.get(url)
        wait_for_text(browser, "#legend", "21 down")
        assert len(select_texts(browser, ".server")) == 1000
        assert select_texts(browser, ".rack-name") == [f"rack-{n}" for n in range(1, 51)]
        assert select_texts(browser, ".rack-alert:not(:empty)") == ["1 down", "20 down"]
        assert select_texts(browser, "#problems li")[0] == MARKUP
        assert select_texts(browser, "main img") == []
        grid = browser.find_element("id", "racks").rect
        assert grid["height"] < 600
        assert browser.execute_script("return document.documentElement.scrollWidth <= innerWidth")

        browser.find_element("css selector", "label:has([value=space])").click()
        wait_for_text(browser, "#legend", "under 70%")
        browser.find_element("css selector", "label:has([value=state])").click()


def test_ten_thousand_waiting_volumes_are_listed_as_text(start_cluster, browser, tmp_path):
    data = fetch_page_data(start_cluster(servers=3))
    waits = [
        {"volume": f"vm-{index}", "holder": f"hv-{index % 400}", "wait_seconds": 30}
        for index in range(9999)
    ]
    waits.append({"volume": MARKUP, "holder": MARKUP, "wait_seconds": 300})
    data["status"]["waiting_requests"] = waits
    data["stalled_volume_count"] = 12000
    data["servers"][0]["site"] = MARKUP
    with serve_page(tmp_path / "page", data) as url:
        browser.get(url)
        wait_for_text(browser, "#stall-title", "12,000 volumes on at least 401 hypervisors")
        wait_for_text(browser, "#stall-note", "only 10,000 of them. The longest wait is 5 min.")
        assert set(select_texts(browser, "#stall dd a")) == {wait["volume"] for wait in waits}
        assert select_texts(browser, "#sites td a") == [MARKUP]
        assert select_texts(browser, "main img") == []
