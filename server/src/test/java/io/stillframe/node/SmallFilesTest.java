package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.node.NodeDisk.Item;
import io.stillframe.protocol.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SmallFilesTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final TestNode third = cluster.withId(3);

    @Test
    void noFlippedBitChangesAnIdentityUnnoticed() throws IOException {
        byte[] content = third.disk.read(Item.IDENTITY);
        assertThat(CheckedFile.decode(content, Identity.class))
                .as("as earlier releases read it")
                .isEqualTo(Json.fromBytes(content, Identity.class));

        for (int bit = 0; bit < 8 * content.length; bit++) {
            byte[] flipped = content.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThatThrownBy(() -> CheckedFile.decode(flipped, Identity.class))
                    .isInstanceOf(IOException.class);
        }
    }

    @ParameterizedTest(name = "{0} with {2} for {1}, checksum: {3}")
    @CsvSource(delimiter = '|', textBlock = """
                    IDENTITY  | node_id":3 | node_id":7 | true  | 4
                    IDENTITY  | node_id":3 | node_id":7 | false | 4
                    IDENTITY  | node_id    | node_ie    | false | 4
                    IDENTITY  | format":8  | format":9  | true  | 4
                    PEERS     | members    | membdrs    | true  | 3
                    PEERS     | members    | membdrs    | false | 3
                    PEERS     | n1:7400    | n1:7401    | true  | 3
                    TIMELINES | members    | membdrs    | false | 3
                    """)
    void aFlippedBitCostsAtMostItsOwnNodesId(Item item, String was, String is, boolean checksum, int id) {
        cluster.put("k", "v");
        cluster.runFor(Duration.ofSeconds(3));
        third.kill();
        String text = checksum ? textOf(item) : withoutChecksum(item);
        assertThat(text).contains(was);
        third.disk.write(item, text.replace(was, is).getBytes(UTF_8));

        third.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.nodes).extracting(TestNode::id).containsExactly(1, 2, id);
        cluster.awaitAllOn(1, 2, id);
        cluster.withId(2).kill();
        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void theFilesOfEarlierReleasesGetChecksums() {
        third.kill();
        List<Item> items = List.of(Item.IDENTITY, Item.PEERS, Item.TIMELINES);
        for (Item item : items) {
            third.disk.write(item, withoutChecksum(item).getBytes(UTF_8));
        }

        third.start();
        cluster.awaitServing();

        assertThat(third.id()).isEqualTo(3);
        assertThat(items).allMatch(item -> CheckedFile.hasChecksum(third.disk.read(item)));
    }

    private String textOf(Item item) {
        return new String(third.disk.read(item), UTF_8);
    }

    private String withoutChecksum(Item item) {
        return textOf(item).replaceAll(",\"crc32c\":\"\\w+\"", "");
    }
}
