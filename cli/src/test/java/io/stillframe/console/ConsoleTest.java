package io.stillframe.console;

import static io.stillframe.cli.Launcher.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.net.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

/** The HTTP port of a real cluster. */
class ConsoleTest {
    private static final String MARKUP = "<img src=x onerror=\"document.title='run'\">";

    @TempDir
    static Path dir;

    private static ProcessCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.start(dir, 3);
        Launcher cli = cluster.cli();
        cli.json("range", "split", MARKUP);
        cli.json("put", "key", "value");
        cli.json("backup", "create", "<b>backups");
        cli.json("schedule", "create", "nightly", "--full", "0 2 29 2 *", "--keep", "3000d", "--keep-yearly", "7");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theConsoleShowsTheClusterAndKeysAreText() throws InterruptedException {
        ChromeDriver browser = Browser.open(dir.resolve("profile"));
        try {
            browser.get("http://" + cluster.http(1) + "/");
            eventually(
                    "the latency is plotted",
                    () -> !browser.findElements(By.cssSelector("#latency polyline"))
                            .isEmpty());

            assertThat(text(browser, "nodes")).contains(cluster.address(0), cluster.address(2), "0 of 4");
            assertThat(text(browser, "jobs")).contains("complete", "<b>backups");
            assertThat(text(browser, "protections")).contains("job");
            assertThat(text(browser, "schedules")).contains("0 2 29 2 *", "3000d 0h, 7 yearly");
            assertThat(text(browser, "hottest")).contains(MARKUP);
            assertThat(browser.findElements(By.cssSelector("#keyspace .cell"))).hasSize(2);
            assertThat(browser.findElements(By.cssSelector("main img, main b"))).isEmpty();
            assertThat(browser.getTitle()).isEqualTo("Stillframe");
        } finally {
            browser.quit();
        }
    }

    @Test
    void probesAnswerAndBadRequestsAreRefused() {
        assertThat(ask(0, "GET /healthz HTTP/1.1")).startsWith("HTTP/1.1 200");
        assertThat(ask(0, "GET /readyz HTTP/1.1")).startsWith("HTTP/1.1 200");
        assertThat(ask(0, "GET /Console.class HTTP/1.1")).startsWith("HTTP/1.1 404");
        assertThat(ask(0, "POST /metrics HTTP/1.1")).startsWith("HTTP/1.1 405");
        assertThat(ask(0, "not a request")).contains(" 400 ");
    }

    /** In one step, since the page replaces its elements as it refreshes. */
    static String text(ChromeDriver browser, String id) {
        return (String) browser.executeScript("return document.getElementById(arguments[0]).textContent", id);
    }

    private static String ask(int node, String requestLine) {
        try (Socket socket = new Socket()) {
            socket.connect(Addresses.resolve(cluster.http(node)));
            socket.getOutputStream().write((requestLine + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
