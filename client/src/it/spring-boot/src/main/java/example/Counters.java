package example;

import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Counts in Stillframe how often each path was posted to. */
@SpringBootApplication
public class Counters {
    public static void main(String[] arguments) {
        SpringApplication.run(Counters.class, arguments);
    }

    @Bean
    StillframeClient client(@Value("${addresses}") List<String> addresses, @Value("${certs}") String certs)
            throws IOException {
        return StillframeClient.connect(ClientOptions.of(addresses), Tls.load(Path.of(certs)));
    }

    record Count(long count) {}

    @RestController
    record Controller(StillframeClient client) {
        @PostMapping("/{name}")
        CompletableFuture<Count> count(@PathVariable String name) {
            return client.async().increment(Key.of(name), 1).thenApply(Count::new);
        }
    }
}
