package io.stillframe.examples.payments;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PaymentsServiceTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private static ProcessCluster cluster;
    private static StillframeClient client;
    private static PaymentsService service;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = ProcessCluster.start(dir, 3);
        cluster.cli().json("range", "split", "balance/c", "balance/p", "payment/");
        client = StillframeClient.connect(cluster.address(0), cluster.address(1), cluster.address(2));
        service = new PaymentsService(new Ledger(client, Ledger.KEY_LIFETIME), 0);
    }

    @AfterAll
    static void stop() {
        service.close();
        client.close();
        cluster.close();
    }

    @Test
    void aRepeatedPaymentGetsItsFirstAnswerAndChangesNothing() {
        String declined = pay("order-1", "ada", "shop", 250).join();
        pay("top-up-1", Ledger.OUTSIDE, "ada", 1000).join();
        String approved = pay("order-2", "ada", "shop", 250).join();

        assertThat(declined).startsWith("402").endsWith("\"approved\":false}");
        assertThat(approved)
                .isEqualTo("200 {\"payment\":{\"from\":\"ada\",\"to\":\"shop\",\"cents\":250},\"approved\":true}");
        assertThat(pay("order-1", "ada", "shop", 250).join()).isEqualTo(declined);
        assertThat(pay("order-2", "ada", "shop", 250).join()).isEqualTo(approved);
        assertThat(pay("order-2", "ada", "shop", 1).join()).startsWith("409");
        assertThat(send("GET", "/accounts/ada").join()).isEqualTo("200 {\"balance\":750}");
        assertThat(send("GET", "/accounts/shop").join()).isEqualTo("200 {\"balance\":250}");
    }

    @Test
    void racingPaymentsApplyOnceAndNeverOverdrawWhileANodeDies() throws InterruptedException {
        pay("top-up-2", Ledger.OUTSIDE, "bob", 1000).join();

        // Each of 30 fares is sent twice, and the money covers 10.
        CompletableFuture<List<String>> racing = Futures.all(IntStream.range(0, 60)
                .mapToObj(i -> pay("fare-" + i % 30, "bob", "taxi", 100))
                .toList());
        cluster.kill(0);
        List<String> answers = racing.join();

        assertThat(answers.subList(0, 30))
                .isEqualTo(answers.subList(30, 60))
                .filteredOn(answer -> answer.startsWith("200"))
                .hasSize(10);
        assertThat(send("GET", "/accounts/bob").join()).isEqualTo("200 {\"balance\":0}");
        assertThat(send("GET", "/accounts/taxi").join()).isEqualTo("200 {\"balance\":1000}");
    }

    @Test
    void anIdempotencyKeyExpiresAndItsPaymentStays() throws InterruptedException {
        Ledger ledger = new Ledger(client, Duration.ofMillis(200));
        ledger.pay("gift", new Ledger.Payment(Ledger.OUTSIDE, "eve", 5));
        ledger.pay("too-much", new Ledger.Payment("eve", "mall", 6));

        Launcher.eventually(
                "both keys have expired",
                () -> !client.get(Key.of("payment/too-much")).isLive());

        assertThat(client.get(Key.of("payment/gift")).isLive()).isFalse();
        assertThat(ledger.balance("eve")).isEqualTo(5);
    }

    @Test
    void aBadNameOrAmountIsRefused() {
        assertThat(pay("order", "ada%2Fx", "shop", 1).join()).startsWith("400");
        assertThat(pay("order", "ada", "shop", -1).join()).startsWith("400");
        assertThat(pay("order", "ada", "ada", 1).join()).startsWith("400");
    }

    private static CompletableFuture<String> pay(String key, String from, String to, long cents) {
        return send("PUT", "/payments/" + key + "?from=" + from + "&to=" + to + "&cents=" + cents);
    }

    private static CompletableFuture<String> send(String method, String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(service.url() + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> response.statusCode() + " " + response.body());
    }
}
