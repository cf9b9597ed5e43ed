package io.stillframe.archive.prune;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Files with which an eraser says what it may be doing to some backups, for those whom the log cannot put in order with it.
 * Only its writer takes one down, unless it has ceased to matter. See journal/one-way-to-delete.md.
 */
public final class Notices {
    private static final int FORMAT = 1;

    /** A copier reads them all for each backup. */
    private static final int NOTICES_MAX = 64;

    public enum Kind {
        /** An entry that unlists them may be on its way, and was chosen without the holds that came after this notice. */
        CHOSEN(".chosen"),
        /** Deletes of their files may be on their way. Only a copy has these, since only there can a deleted id return. */
        ERASING(".erasing");

        private final String suffix;

        Kind(String suffix) {
            this.suffix = suffix;
        }
    }

    public record Notice(String file, List<String> ids) {}

    record Stored(int format, List<String> ids) {}

    private final Destination destination;

    public Notices(Destination destination) {
        this.destination = destination;
    }

    public List<Notice> all(Kind kind) {
        return destination.list(Layout.HOLDS).stream()
                .filter(name -> name.endsWith(kind.suffix))
                .flatMap(name -> Stream.ofNullable(read(Layout.HOLDS + "/" + name)))
                .toList();
    }

    /** Takes down those that name nothing which still matters, as a killed eraser leaves them. The supplier is asked only if there are any. */
    public void sweep(Kind kind, Supplier<Set<String>> mattering) {
        List<Notice> found = all(kind);
        Set<String> ids = found.isEmpty() ? Set.of() : mattering.get();
        found.stream()
                .filter(notice -> notice.ids().stream().noneMatch(ids::contains))
                .forEach(this::takeDown);
    }

    /** Names are used again, since a versioned bucket lists past every name that was ever deleted. Null on a full disk, which only a deletion can clear. */
    @Nullable
    Notice post(Kind kind, List<String> ids) {
        byte[] content = CheckedJson.encode(new Stored(FORMAT, ids));
        try {
            for (int slot = 0; slot < NOTICES_MAX; slot++) {
                String file = Layout.HOLDS + "/" + slot + kind.suffix;
                if (destination.putIfAbsent(file, content, Layout.LOG)) {
                    return new Notice(file, ids);
                }
            }
        } catch (ArchiveException failure) {
            if (!failure.lacksSpace()) {
                throw failure;
            }
            return null;
        }
        throw ArchiveException.refused("earlier deletions have left " + NOTICES_MAX + " files named " + Layout.HOLDS
                + "/*" + kind.suffix + ". Allow deletes in that folder, or remove them while no deletion is running");
    }

    void takeDown(@Nullable Notice notice) {
        if (notice != null && notice.equals(read(notice.file()))) {
            destination.deleteIfAllowed(List.of(notice.file()));
        }
    }

    private @Nullable Notice read(String file) {
        try {
            Stored stored = CheckedJson.read(destination, file, FORMAT, Stored.class);
            return stored == null ? null : new Notice(file, stored.ids());
        } catch (DamagedRecord damage) {
            return new Notice(file, List.of());
        }
    }
}
