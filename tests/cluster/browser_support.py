"""Headless Chromium, for the tests of the status page."""

import os
import shutil

from dev_cluster import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

BROWSER_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1360,1200",
)


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in (*BROWSER_FLAGS, *(["--no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(flag)
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def select_texts(browser, selector):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector
    )


def click_element(browser, selector):
    """Finds and clicks in one step, because a poll can replace the element."""
    browser.execute_script("document.querySelector(arguments[0]).click()", selector)


def wait_for_text(browser, selector, expected):
    wait_until(
        lambda: any(expected in text for text in select_texts(browser, selector)),
        f"{selector} shows '{expected}'",
    )


def get_page_url(process):
    return f"http://{process['http_address']}/"
