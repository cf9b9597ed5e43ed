package io.stillframe.archive.inventory;

import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Backup;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import java.util.Collection;
import java.util.Set;

/** A borrowed full is sound only while its lender's backups reach the moment that it borrows. */
public final class LoanRules {
    private LoanRules() {}

    /** Rejects a borrowed full that is to be entered after this view of all backups. */
    public static void requireBacked(View view, BorrowedId loan, boolean encrypted) {
        if (!view.fitFor(Purpose.VOUCHING).coversPartOf(loan.lender(), encrypted, loan.asOf(), loan.asOf())) {
            view.contents().requireNoneUnreadable();
            throw new BackupRejected("the log lists no sound backups of cluster " + loan.lender() + " that reach "
                    + RestorableTimes.describe(loan.asOf()));
        }
    }

    /** Refuses a deletion, to be entered after the snapshot, that would take the moment which a remaining full borrows. */
    public static void requireSpared(CollectionState snapshot, Collection<String> going) {
        if (snapshot.backups().stream().noneMatch(Backup::borrows)) {
            return;
        }
        RestorableTimes staying =
                new RestorableTimes(snapshot.backups()).backed().without(Set.copyOf(going));
        for (BackupSummary backup : staying.all()) {
            if (backup.borrows() && !staying.backs(backup)) {
                throw ArchiveException.refused("nothing was deleted, because " + describe(backup)
                        + ", and needs what would go. Delete that one first, once its cluster has a full of its own");
            }
        }
    }

    static String describe(Backup borrowed) {
        return "backup " + borrowed.id() + " borrows the state of cluster "
                + borrowed.loan().lender() + " at "
                + RestorableTimes.describe(borrowed.loan().asOf());
    }

    public static String lost(Backup borrowed) {
        return describe(borrowed)
                + ", which can no longer be restored. Replace that cluster's backups from a copy, or take a full backup";
    }
}
