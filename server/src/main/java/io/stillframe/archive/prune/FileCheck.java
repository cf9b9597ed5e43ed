package io.stillframe.archive.prune;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.FileFault;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.Section;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that one backup's files are there, and as long as they were written, with about one request a thousand. */
public final class FileCheck {
    private record Stored(String name, long bytes) {}

    private static final Comparator<Stored> ORDER =
            Comparator.comparing(Stored::name).thenComparingLong(Stored::bytes);

    private final Destination destination;
    private final int folderLength;
    private final List<Stored> listed = new ArrayList<>();

    public FileCheck(Destination destination, String backupId) {
        this.destination = destination;
        String folder = Layout.folderOf(backupId);
        folderLength = folder.length() + 1;
        destination.listSizes(folder, (name, bytes) -> listed.add(new Stored(name, bytes)));
        listed.sort(ORDER);
    }

    /** What is wrong with the section's file, if anything. A listing can be stale on NFS, so it alone condemns none. */
    public @Nullable String faultOf(Section section) {
        Stored expected = new Stored(section.file().substring(folderLength), section.fileBytes());
        if (Collections.binarySearch(listed, expected, ORDER) >= 0) {
            return null;
        }
        try {
            Downloads.checked(section.file(), () -> endOf(section));
            return null;
        } catch (FileFault fault) {
            return fault.getMessage();
        }
    }

    /** What is wrong with the first faulty one of the backup's files that hold some of the span, or with its catalog. */
    public @Nullable String firstFault(DataFiles files, Manifest backup, Span span) {
        String fault = faultOf(backup.catalog());
        PieceIndex catalog = new PieceIndex(files.forChecking(backup), backup, span);
        for (Section section; fault == null && (section = catalog.nextSection()) != null; ) {
            fault = faultOf(section);
        }
        return fault;
    }

    private byte[] endOf(Section section) {
        byte[] end = destination.readExpected(section.file(), section.fileBytes() - 1, 2);
        if (end == null) {
            throw new FileFault(section.file() + " is missing");
        }
        if (end.length != 1) {
            throw new FileFault(
                    section.file() + " does not have the " + section.fileBytes() + " bytes that were written");
        }
        return end;
    }
}
