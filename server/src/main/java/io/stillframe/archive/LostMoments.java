package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Window;
import java.util.List;

/** The moments inside a repair's window. A later backup has only what the repair left of them, which was never the cluster's state. */
final class LostMoments {
    private LostMoments() {}

    static void requireNoneAt(Chain chain, Keyring keys) {
        Manifest last = chain.backups().getLast();
        Configuration saved = chain.asOf() < last.asOf() ? Configuration.in(last, keys.keyOf(last)) : null;
        for (Window lost : saved == null ? List.<Window>of() : saved.lost()) {
            if (lost.contains(chain.asOf())) {
                throw ArchiveException.refused(
                        "`range repair` could not bring back the state of %s in some keys. Choose a time up to %d or after %d or, to take what is left of it, add --accept-incomplete"
                                .formatted(RestorableTimes.describe(chain.asOf()), lost.first() - 1, lost.last()));
            }
        }
    }
}
