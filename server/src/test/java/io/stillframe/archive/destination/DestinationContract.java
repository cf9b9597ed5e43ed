package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What every destination promises. */
abstract class DestinationContract {
    /** The same empty destination throughout one test. */
    abstract Destination destination();

    @Test
    void aFileIsReadBackInAnyRange() {
        destination().put("data/a/file", List.of(new byte[] {1, 2}, new byte[0], new byte[] {3, 4}));

        assertThat(destination().read("data/a/file", 1, 2)).containsExactly(2, 3);
        assertThat(destination().read("data/a/file", 2, 100)).containsExactly(3, 4);
        assertThat(destination().read("data/a/file", 9, 1)).isEmpty();
        assertThat(destination().read("data/a/absent", 0, 1)).isNull();
    }

    @Test
    void sizesAreThoseOfTheFilesDirectlyInTheFolder() {
        destination().put("data/a/one", List.of(new byte[1]));
        destination().put("data/a/five", List.of(new byte[2], new byte[3]));
        destination().put("data/a/below/other", List.of(new byte[2]));
        Map<String, Long> sizes = new HashMap<>();

        destination().listSizes("data/a", sizes::put);

        assertThat(sizes).isEqualTo(Map.of("one", 1L, "five", 5L));
    }

    @Test
    void ofRacingWritersExactlyOneCreatesTheFile() throws Exception {
        List<Callable<Boolean>> writers = IntStream.range(0, 3)
                .<Callable<Boolean>>mapToObj(index ->
                        () -> destination().putIfAbsent("manifests/m", new byte[] {(byte) index}))
                .toList();
        List<Boolean> won;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            won = threads.invokeAll(writers).stream().map(Future::resultNow).toList();
        }

        assertThat(won).containsOnlyOnce(true);
        assertThat(destination().read("manifests/m", 0, 9)).containsExactly(won.indexOf(true));
        assertThat(destination().list("manifests")).containsExactly("m");
    }

    @Test
    void listingsAndDeletesCopeWithMoreThanAThousandFiles() {
        List<String> names =
                IntStream.range(10_000, 11_100).mapToObj(index -> "f" + index).toList();
        destination().put("data/ab/other", List.of(new byte[1]));
        names.parallelStream().forEach(name -> destination().put("data/a/" + name, List.of(new byte[1])));

        assertThat(destination().list("data")).containsExactly("a", "ab");
        assertThat(destination().list("data/a")).isEqualTo(names);
        assertThat(destination().listFirst("data/a"))
                .startsWith(names.subList(0, 1000).toArray(String[]::new));
        assertThat(destination().listAfter("data/a", names.get(9))).isEqualTo(names.subList(10, names.size()));

        destination().delete(names.stream().map(name -> "data/a/" + name).toList());
        destination().delete(List.of("data/a/absent"));

        assertThat(destination().list("data/a")).isEmpty();
        assertThat(destination().list("data/ab")).containsExactly("other");
        assertThat(destination().foldersWithFiles("data", _ -> true)).containsExactly("ab");
    }

    @Test
    void aCollectionIsWrittenVerifiedPrunedAndRestored() {
        History history = History.random(5, 300, 30_000);
        Archive archive = new Archive(destination(), History.KEY);
        List.of("full-50", "full-100", "inc-50-300").forEach(archive.marks()::mark);
        history.backUp(archive, History.full(50), History.full(100), History.incremental(50, 300));

        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            assertThat(archive.verify(null, threads).problems()).isEmpty();
        }
        assertThat(History.prune(archive, History.CLUSTER, 200)).containsExactly("full-50");
        assertThat(History.restore(archive, 250L)).isEqualTo(history.stateAt(250));
    }
}
