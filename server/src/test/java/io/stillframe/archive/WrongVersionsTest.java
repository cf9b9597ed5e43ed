package io.stillframe.archive;

import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An incremental has lost a version between its reading and its file, and that key has been overwritten since. */
class WrongVersionsTest {
    private static final String FAULT = "does not hold the versions that were read for it";

    private final Archive archive = new Archive(new MemoryDestination(), History.KEY);

    /** The incremental's one section has many blocks, and spans every slice of a merge. */
    private final History history = History.random(1, 300, 6_000);

    @BeforeEach
    void backUp() {
        Configuration saved = Configuration.NONE.withRanges(RangeStarts.NONE);
        history.backUp(archive, new BackupSpec("full-100", History.CLUSTER, Kind.FULL, 0, 100, List.of(), saved));
        List<Version> read = history.heldBy(incremental(100, 300));
        Version overwritten = IntStream.range(1, read.size())
                .filter(next -> read.get(next).key().equals(read.get(next - 1).key()))
                .mapToObj(next -> read.get(next - 1))
                .findFirst()
                .orElseThrow();
        History.backUpWrongly(
                archive,
                incremental(100, 300),
                read,
                read.stream().filter(version -> !version.equals(overwritten)).toList());
    }

    @Test
    void verifyingFindsThat() {
        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains(FAULT);
    }

    @Test
    void nothingIsDeletedOnItsWord() {
        history.backUp(archive, incremental(100, 200));

        assertThatThrownBy(() -> archive.deletions().delete(Set.of("inc-100-200"), 0, Runnable::run))
                .hasMessageContaining(FAULT);
    }

    @Test
    void itIsNotMerged() {
        assertThatThrownBy(() -> History.merge(archive, null, new Random(1))).hasMessageContaining(FAULT);
    }
}
