package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the client was told: the only source of expected answers. */
final class Acknowledged {
    private final NavigableSet<Version> versions =
            new TreeSet<>(Comparator.comparing(Version::key).thenComparingLong(Version::timestamp));

    static List<Version> withoutTimestamps(List<Version> rows) {
        return rows.stream().map(row -> new Version(row.key(), 0, row.value())).toList();
    }

    static List<Version> dump(Archive archive, JobInfo backup) {
        List<Version> dumped = new ArrayList<>();
        archive.dump(backup.id()).forEachRemaining(dumped::add);
        return dumped;
    }

    boolean add(Version version) {
        return versions.add(version);
    }

    List<Version> stateAt(long asOf) {
        Map<Key, Version> newest = new TreeMap<>();
        changes(0, asOf).forEach(version -> newest.put(version.key(), version));
        return newest.values().stream().filter(Version::isLive).toList();
    }

    List<Version> contentsAt(long asOf) {
        return withoutTimestamps(stateAt(asOf));
    }

    List<Version> changes(long from, long to) {
        return versions.stream()
                .filter(version -> from < version.timestamp() && version.timestamp() <= to)
                .toList();
    }

    void assertExact(Archive archive, JobInfo backup) {
        List<Version> expected =
                backup.kind() == JobKind.FULL ? stateAt(backup.asOf()) : changes(backup.from(), backup.asOf());
        assertThat(dump(archive, backup)).isEqualTo(expected);
        assertThat(backup.versions()).isEqualTo(expected.size());
        assertThat(archive.verify(backup.id(), Runnable::run).problems()).isEmpty();
    }
}
