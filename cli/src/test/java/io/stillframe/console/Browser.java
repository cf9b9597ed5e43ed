package io.stillframe.console;

import com.sun.security.auth.module.UnixSystem;
import io.stillframe.archive.TestTools;
import java.nio.file.Path;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. */
final class Browser {
    private Browser() {}

    static ChromeDriver open(Path profile) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(TestTools.require("chromium").toFile())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--user-data-dir=" + profile);
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
        }
        ChromeDriverService driver = new ChromeDriverService.Builder()
                .usingDriverExecutable(TestTools.require("chromedriver").toFile())
                .build();
        return new ChromeDriver(driver, options);
    }
}
