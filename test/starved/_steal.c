// steal PERCENT SECONDS: keeps that share of each CPU that it may use from all ordinary work, as a hypervisor would.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { LONGEST_PERIOD_US = 40000 };
static long percent;

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void *take_from(void *cpu) {
    cpu_set_t only = {0};
    CPU_SET((long)cpu, &only);
    if (sched_setaffinity(0, sizeof only, &only) < 0 || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){50}) < 0) {
        perror("steal");
        exit(1);
    }
    for (unsigned seed = (long)cpu;;) {
        long period_us = rand_r(&seed) % LONGEST_PERIOD_US, taken_us = period_us * percent / 100;
        for (long until_us = now_us() + taken_us; now_us() < until_us;) continue;
        usleep(period_us - taken_us);
    }
}

int main(int count, char **arguments) {
    if (count != 3) return 2;
    percent = atol(arguments[1]);
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    pthread_t thread;
    for (long cpu = 0; cpu < CPU_SETSIZE; cpu++)
        if (CPU_ISSET(cpu, &allowed)) pthread_create(&thread, NULL, take_from, (void *)cpu);
    sleep(atoi(arguments[2]));
    return 0;
}
