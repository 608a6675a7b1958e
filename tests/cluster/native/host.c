/* A host with its own signals, locale and floating-point modes. It prints what became of them. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fenv.h>
#include <locale.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <tailrace.h>
#include <unistd.h>

/* With FE_INEXACT among them, almost any arithmetic under the host's modes traps. */
#define TRAPS FE_ALL_EXCEPT

static volatile sig_atomic_t alarms, expect_trap;
static tailrace_bridge *bridge;
static tailrace_receipt receipt;
static float field[3 + 2][4 + 4][5];

static void on_alarm(int number) { alarms += number == SIGALRM; }

static void on_trap(int number) {
    printf("trap=%s\n", expect_trap && number == SIGFPE ? "the host's own" : "stray");
    fflush(stdout);
    _exit(!expect_trap);
}

static int is_default(int number) {
    struct sigaction action;
    sigaction(number, NULL, &action);
    return action.sa_handler == SIG_DFL;
}

static int count_threads(void) {
    int entries = 0;
    for (DIR *tasks = opendir("/proc/self/task"); readdir(tasks);) entries++;
    return entries - 2;
}

static void *put(void *unused) {
    tailrace_array array = {.name = "field", .data = field};
    tailrace_put(bridge, 2.5, &array, 1, TAILRACE_NO_WAIT, &receipt);
    return unused;
}

int main(int argc, char **argv) {
    float *cells = &field[0][0][0];
    for (size_t i = 0; i < sizeof field / sizeof *cells; i++) cells[i] = i;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_alarm}, NULL);
    signal(SIGFPE, on_trap);
    signal(SIGINT, SIG_DFL);
    feenableexcept(TRAPS);
    fesetround(FE_UPWARD);

    tailrace_block block = {.name = "field", .dtype = TAILRACE_FLOAT32, .ndim = 3, .global_shape = {3, 4, 5},
                            .shape = {3, 4, 5}, .ghosts = {1, 2, 0}};
    bridge = tailrace_open(argv[argc - 1], 0, 1, &block, 1, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
    printf("ready=%d\n", tailrace_wait_for_analysis(bridge, INFINITY));
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 0}, {0, 0}}, NULL);
    printf("alarms=%d\nthreads=%d\n", alarms, count_threads());

    pthread_t thread;
    pthread_create(&thread, NULL, put, NULL);
    pthread_join(thread, NULL);
    for (size_t i = 0; i < sizeof field / sizeof *cells; i++) cells[i] = -1;
    getchar(); /* Until the analyst has the step, which the bridge's thread must deliver alone. */
    printf("status=%d\n", tailrace_wait_for_receipt(bridge, &receipt, 60));
    printf("nbytes=%d\n", (int)receipt.nbytes);

    /* Fatal if the bridge's thread is open to it. */
    sigset_t stop;
    sigemptyset(&stop);
    sigaddset(&stop, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &stop, NULL);
    kill(getpid(), SIGTERM);
    usleep(50000);
    printf("awaited=%d\n", sigwaitinfo(&stop, NULL) == SIGTERM);

    tailrace_totals totals;
    printf("undelivered=%d\n", tailrace_close(bridge, 60, &totals));
    printf("accepted=%d\n", (int)totals.accepted);
    printf("default signals=%d\n", is_default(SIGINT) + is_default(SIGPIPE) + is_default(SIGXFSZ));
    printf("locale=%s\nblas=%s\n", setlocale(LC_ALL, NULL), getenv("OPENBLAS_NUM_THREADS"));
    printf("modes=%d\n", fegetexcept() == TRAPS && fegetround() == FE_UPWARD && !fetestexcept(TRAPS));
    expect_trap = 1;
    volatile double zero = 0;
    return 1 / zero > 0 ? 2 : 3;
}
