package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ConfigurationTest {
    private static final Configuration SAVED = new Configuration(
            new TreeMap<>(Map.of("export.slots", "7")), List.of(CheckedJson.MAPPER.valueToTree("s3://elsewhere")));

    private final Archive archive = new Archive(new MemoryDestination(), History.KEY);

    @Test
    void anEncryptedBackupHidesItsConfiguration() {
        Manifest backup = publish(new BackupSpec("full", "cluster", Kind.FULL, 0, 10, List.of(), SAVED));

        assertThat(new String(backup.configuration().bytes(), StandardCharsets.ISO_8859_1))
                .doesNotContain("export.slots", "elsewhere");
        assertThat(archive.configurationOf(archive.chain(null))).isEqualTo(SAVED);
    }

    @Test
    void aChainHasTheNewestConfigurationThatWasSaved() {
        publish(new BackupSpec("full", "cluster", Kind.FULL, 0, 10, List.of()));
        publish(new BackupSpec("second", "cluster", Kind.INCREMENTAL, 10, 20, List.of(), Configuration.NONE));
        publish(new BackupSpec("third", "cluster", Kind.INCREMENTAL, 20, 30, List.of(), SAVED));
        publish(new BackupSpec("fourth", "cluster", Kind.INCREMENTAL, 30, 40, List.of()));

        assertThat(archive.configurationOf(archive.chain(10L))).isNull();
        assertThat(archive.configurationOf(archive.chain(20L))).isEqualTo(Configuration.NONE);
        assertThat(archive.configurationOf(archive.chain(40L))).isEqualTo(SAVED);
    }

    @Test
    void aChainHasTheRangesOfItsFullBackupAndNoneIfThatIsOlderThanThey() {
        RangeStarts ranges = new RangeStarts(
                List.of(new RangeStarts.Start(Key.of("a"), true), new RangeStarts.Start(Key.of("b"), false)));
        publish(new BackupSpec("old", "cluster", Kind.FULL, 0, 10, List.of(), SAVED));
        publish(new BackupSpec("full", "cluster", Kind.FULL, 0, 20, List.of(), SAVED.withRanges(ranges)));
        publish(new BackupSpec("later", "cluster", Kind.INCREMENTAL, 20, 30, List.of(), SAVED));

        assertThat(archive.rangesOf(archive.chain(10L))).isEqualTo(RangeStarts.NONE);
        assertThat(archive.rangesOf(archive.chain(30L))).isEqualTo(ranges);
        assertThat(archive.configurationOf(archive.chain(20L))).isEqualTo(SAVED);
    }

    @Test
    void tooManyRangesForAManifestAreThinnedOutEvenly() {
        SplittableRandom random = new SplittableRandom(1);
        List<RangeStarts.Start> all = random.longs(200_000)
                .mapToObj(number -> Key.of("%016x".formatted(number)))
                .sorted()
                .map(key -> new RangeStarts.Start(key, false))
                .toList();
        publish(new BackupSpec("full", "cluster", Kind.FULL, 0, 10, List.of(), SAVED.withRanges(new RangeStarts(all))));

        List<RangeStarts.Start> kept = archive.rangesOf(archive.chain(10L)).starts();
        assertThat(kept).hasSizeGreaterThan(5_000).doesNotHaveDuplicates();
        assertThat(all.indexOf(kept.get(kept.size() / 2))).isBetween(99_000, 101_000);
    }

    private Manifest publish(BackupSpec spec) {
        SplittableRandom random = new SplittableRandom(spec.asOf());
        archive.ownership().claim(spec.clusterId(), false, random);
        archive.marks().mark(spec.id());
        return archive.publish(spec, List.of(new Piece(Positions.EDGE, Positions.EDGE, null)), random);
    }
}
