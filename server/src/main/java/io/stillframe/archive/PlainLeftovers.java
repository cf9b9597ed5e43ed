package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.Footer;
import io.stillframe.archive.format.Manifest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the plain data that has no manifest, in a collection whose backups are all encrypted. No wider backup replaces a
 * round that the first key cut short, and an upload that had begun can land at any time, even after its folder has gone.
 */
record PlainLeftovers(Destination destination, byte[] plainMark) {
    /** Finds none while a plain backup is listed, since the manifest of one that follows it may merely look absent. */
    List<String> among(List<String> unfinished, Contents contents) {
        List<Manifest> listed = contents.backups();
        return listed.isEmpty() || contents.mayHeal() || !listed.stream().allMatch(Manifest::encrypted)
                ? List.of()
                : unfinished.stream().filter(this::isPlain).toList();
    }

    private boolean isPlain(String id) {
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
