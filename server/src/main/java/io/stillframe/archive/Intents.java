package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a deletion apart from what is about to rely on the deleted backups: a new manifest, or another deletion.
 *
 * <p>They run in different processes, and a destination has no locks. So each first leaves an empty file among the
 * manifests, and only then looks for the other's. Of two that overlap, at least one sees the other and gives way.
 * Nothing waits or expires, so no clock is involved. A deleter that dies leaves backups that new ones do not build
 * on, and a publisher that dies leaves a file that goes with its others. See journal/safe-deletion.md.
 */
record Intents(Destination destination) {
    private static final Pattern DELETING = Pattern.compile("([\\w-]+)\\.([\\w-]+)\\.deleting");
    private static final Pattern PUBLISHING = Pattern.compile("([\\w-]+)\\.(\\d+)-(\\d+)\\.\\w+\\.publishing");
    private static final Pattern PUBLISHING_ANY = Pattern.compile("([\\w-]+)\\.(\\d+-\\d+\\.)?\\w+\\.publishing");

    /** An incremental that may get its manifest at any moment. */
    record Publication(String id, long from, long asOf) {}

    /** Gives the name to {@link #withdraw}. Each attempt has its own, since two coordinators may make one each. */
    String announce(BackupSpec backup, RandomGenerator random) {
        String window = backup.kind() == Kind.INCREMENTAL ? backup.from() + "-" + backup.asOf() + "." : "";
        String name = nameOf(backup.id() + "." + window + Long.toHexString(random.nextLong()) + ".publishing");
        destination.putIfAbsent(name, new byte[0], Layout.folderOf(backup.id()));
        return name;
    }

    /** Gives the name to {@link #withdraw}. The file is empty, so that a full disk takes it. */
    String announceDeleting(String id, String deleter) {
        String name = nameOfDeleting(id, deleter);
        destination.putInExistingFolder(name, List.of(), UploadLimits.patient(0));
        return name;
    }

    /** The same where there may be no manifest yet, and so no folder for them. */
    String announceDeletingUnfinished(String id, String deleter) {
        String name = nameOfDeleting(id, deleter);
        destination.putIfAbsent(name, new byte[0], Layout.DATA);
        return name;
    }

    void withdraw(List<String> names) {
        destination.delete(names);
    }

    /** Ask before listing the manifests: a publisher withdraws only once its manifest is there. */
    List<Publication> publications() {
        return matches(PUBLISHING)
                .map(name -> new Publication(
                        name.group(1), Long.parseUnsignedLong(name.group(2)), Long.parseUnsignedLong(name.group(3))))
                .toList();
    }

    /** Ask before listing the manifests: a deleter withdraws only once the manifest is gone. */
    Set<String> beingDeleted() {
        return beingDeletedByOthersThan("");
    }

    Set<String> beingDeletedByOthersThan(String deleter) {
        return matches(DELETING)
                .filter(name -> !name.group(2).equals(deleter))
                .map(name -> name.group(1))
                .collect(Collectors.toSet());
    }

    /** The names of all intents, by their backups' ids. */
    Map<String, List<String>> byBackup() {
        return destination.list(Layout.MANIFESTS).stream()
                .filter(DELETING.asMatchPredicate().or(PUBLISHING_ANY.asMatchPredicate()))
                .collect(Collectors.groupingBy(
                        name -> name.substring(0, name.indexOf('.')),
                        Collectors.mapping(Intents::nameOf, Collectors.toList())));
    }

    static boolean isPublication(String name) {
        return name.endsWith(".publishing");
    }

    /** For a backup whose manifest can no longer come, or would not count. */
    void withdrawPublicationsOf(String id) {
        withdraw(matches(PUBLISHING_ANY)
                .filter(name -> name.group(1).equals(id))
                .map(name -> nameOf(name.group()))
                .toList());
    }

    private Stream<Matcher> matches(Pattern form) {
        return destination.list(Layout.MANIFESTS).stream().map(form::matcher).filter(Matcher::matches);
    }

    private static String nameOfDeleting(String id, String deleter) {
        return nameOf(id + "." + deleter + ".deleting");
    }

    private static String nameOf(String file) {
        return Layout.MANIFESTS + "/" + file;
    }
}
