package io.stillframe.peers;

import io.stillframe.client.StillframeClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;

/** Splits Stillframe's ranges at each key that it reads, without the time that starting a command would add. */
final class Splitter {
    private Splitter() {}

    static void main(String[] addresses) throws Exception {
        try (StillframeClient client = StillframeClient.connect(addresses)) {
            new Conversation().serve(key -> {
                client.call(new Admin.SplitRanges(List.of(Key.of(key))), Duration.ofMinutes(1));
                return "done";
            });
        }
    }
}
