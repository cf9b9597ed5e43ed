package io.stillframe.archive;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Footer;
import io.stillframe.archive.prune.Eraser;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Deletes the plain data that has no manifest, in a collection that version 0.6.0 gave its first key. No wider backup
 * replaces a round that the key cut short, and an upload that had begun could land after its folder had gone.
 */
record PlainLeftovers(Destination destination, Eraser eraser) {
    /** Deletes none while a plain backup is listed, since the manifest of one that follows it may merely look absent. */
    void delete(Supplier<Contents> contents) {
        List<String> plain = eraser.unfinished().stream().filter(this::isPlain).toList();
        if (!plain.isEmpty() && isAllEncrypted(contents.get())) {
            plain.stream().filter(id -> !eraser.hasManifestThatCounts(id)).forEach(eraser::eraseUnfinished);
        }
    }

    private static boolean isAllEncrypted(Contents contents) {
        return !contents.backups().isEmpty()
                && !contents.mayHeal()
                && contents.backups().stream().allMatch(BackupSummary::encrypted);
    }

    private boolean isPlain(String id) {
        byte[] plainMark = Marks.markOf(null);
        byte[] mark = destination.read(Layout.markOf(id), 0, plainMark.length + 1);
        if (mark != null) {
            return Arrays.equals(mark, plainMark);
        }
        String folder = Layout.folderOf(id);
        Map<String, Long> sizes = new TreeMap<>();
        destination.listSizes(folder, sizes::put);
        return sizes.entrySet().stream().anyMatch(file -> isPlain(folder + "/" + file.getKey(), file.getValue()));
    }

    private boolean isPlain(String name, long size) {
        byte[] tail = size < Footer.BYTES ? null : destination.read(name, size - Footer.BYTES, Footer.BYTES);
        return tail != null && Footer.isOfPlainSection(tail);
    }
}
