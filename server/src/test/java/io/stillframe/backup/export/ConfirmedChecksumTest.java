package io.stillframe.backup.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.backup.work.Extent;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is stored only if it holds the versions that a second replica has confirmed. */
class ConfirmedChecksumTest {
    private final List<Version> versions = History.random(1, 300, 2_000).stateAt(300);
    private final MemoryDestination destination = new MemoryDestination();
    private final Batch batch = new Batch(
            new Sink.ToFile(new Archive(destination, null).newFile("backup", new Random(1))),
            0,
            new MemoryBudget("test", 1 << 20).reserveRegardless(1 << 20));

    @Test
    void thePagesChecksumsAddUpToThePieces() {
        addPages(_ -> true);

        assertThat(batch.finish(UploadLimits.patient(0)).pieces())
                .extracting(Piece::checksum)
                .containsExactly(checksumOf(versions).crc());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatLacksAVersionIsNotStored(boolean lacksAll) {
        addPages(version -> !lacksAll && version != versions.get(7));

        assertThatThrownBy(() -> batch.finish(UploadLimits.patient(0))).hasMessageContaining("would not hold");
        assertThat(destination.files()).isEmpty();
    }

    private void addPages(Predicate<Version> reachesTheFile) {
        Cursor start = Positions.EDGE;
        for (List<Version> page :
                versions.stream().gather(Gatherers.windowFixed(9)).toList()) {
            for (Version version : page.stream().filter(reachesTheFile).toList()) {
                batch.add(start, Pack.of(version));
            }
            Cursor end = Positions.justAfter(page.getLast());
            batch.endPage(new Extent(start, end), checksumOf(page), 0);
            start = end;
        }
    }

    private static PageChecksum checksumOf(List<Version> page) {
        PageChecksum.Builder checksum = new PageChecksum.Builder();
        page.stream().map(Pack::of).forEach(checksum::add);
        return checksum.build();
    }
}
