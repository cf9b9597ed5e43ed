package io.stillframe.environment;

/**
 * Marks the threads whose long work steps aside while requests are queueing. A low priority is not enough: the kernel
 * wakes a thread on an idle core or else on its last one, so requests crowd onto the cores that such work leaves free.
 */
public interface Courtesy {
    /**
     * Long work calls this every few microseconds, holding nothing that a request needs. It may sleep for a few
     * milliseconds on a background worker, and does nothing on any other thread.
     */
    static void giveWay() {
        if (Thread.currentThread() instanceof Courtesy thread) {
            thread.giveWayIfDue();
        }
    }

    void giveWayIfDue();
}
