// The system calls that the main filter allows with any arguments. Docker's default profile allows every
// one of them too, which a test checks.
// clang-format off

// Files and directories.
ALLOWED(read), ALLOWED(write), ALLOWED(readv), ALLOWED(writev), ALLOWED(pread64), ALLOWED(pwrite64),
ALLOWED(preadv), ALLOWED(preadv2), ALLOWED(pwritev), ALLOWED(pwritev2), ALLOWED(openat),
ALLOWED(openat2), ALLOWED(close), ALLOWED(close_range), ALLOWED(lseek), ALLOWED(dup), ALLOWED(dup3),
ALLOWED(flock), ALLOWED(fsync), ALLOWED(fdatasync),
ALLOWED(sync_file_range), ALLOWED(fallocate), ALLOWED(truncate), ALLOWED(ftruncate),
ALLOWED(readahead), ALLOWED(fstat), ALLOWED(statx),
ALLOWED(statfs), ALLOWED(fstatfs), ALLOWED(faccessat), ALLOWED(faccessat2), ALLOWED(getdents64),
ALLOWED(getcwd), ALLOWED(chdir), ALLOWED(fchdir), ALLOWED(umask), ALLOWED(mkdirat),
ALLOWED(mknodat), ALLOWED(linkat), ALLOWED(symlinkat), ALLOWED(readlinkat), ALLOWED(unlinkat),
ALLOWED(renameat), ALLOWED(renameat2), ALLOWED(fchmod), ALLOWED(fchmodat), ALLOWED(fchown),
ALLOWED(fchownat), ALLOWED(utimensat), ALLOWED(getxattr), ALLOWED(lgetxattr), ALLOWED(fgetxattr),
ALLOWED(listxattr), ALLOWED(llistxattr),
ALLOWED(flistxattr), ALLOWED(removexattr), ALLOWED(lremovexattr), ALLOWED(fremovexattr),
ALLOWED(pipe2), ALLOWED(splice), ALLOWED(tee), ALLOWED(sendfile), ALLOWED(copy_file_range),
ALLOWED(memfd_create), ALLOWED(inotify_init1), ALLOWED(inotify_add_watch),
ALLOWED(inotify_rm_watch), ALLOWED(fcntl), ALLOWED(vmsplice), ALLOWED(name_to_handle_at),

// Memory.
ALLOWED(brk), ALLOWED(mmap), ALLOWED(munmap), ALLOWED(mremap), ALLOWED(mprotect), ALLOWED(madvise),
ALLOWED(msync), ALLOWED(mincore), ALLOWED(munlock),
ALLOWED(munlockall), ALLOWED(membarrier), ALLOWED(pkey_alloc),
ALLOWED(pkey_free), ALLOWED(pkey_mprotect), ALLOWED(remap_file_pages), ALLOWED(process_mrelease),

// Processes and threads.
ALLOWED(execve), ALLOWED(execveat), ALLOWED(exit), ALLOWED(exit_group), ALLOWED(wait4),
ALLOWED(waitid), ALLOWED(getpid), ALLOWED(getppid), ALLOWED(gettid), ALLOWED(getpgid),
ALLOWED(setpgid), ALLOWED(getsid), ALLOWED(setsid), ALLOWED(pidfd_open), ALLOWED(set_tid_address),
ALLOWED(set_robust_list), ALLOWED(get_robust_list), ALLOWED(rseq), ALLOWED(futex),
ALLOWED(futex_waitv), ALLOWED(prctl), ALLOWED(getrlimit),
ALLOWED(getrusage), ALLOWED(times), ALLOWED(getcpu), ALLOWED(getpriority), ALLOWED(setpriority),
ALLOWED(ioprio_get), ALLOWED(ioprio_set), ALLOWED(sched_yield), ALLOWED(sched_getaffinity),
ALLOWED(sched_setaffinity), ALLOWED(sched_getattr), ALLOWED(sched_setattr), ALLOWED(sched_getparam),
ALLOWED(sched_setparam), ALLOWED(sched_getscheduler), ALLOWED(sched_setscheduler),
ALLOWED(sched_get_priority_max), ALLOWED(sched_get_priority_min), ALLOWED(sched_rr_get_interval),

// Debuggers and sanitizers. No sandbox has CAP_SYS_PTRACE, so these reach only its own user's programs.
ALLOWED(ptrace), ALLOWED(process_vm_readv), ALLOWED(process_vm_writev),

// Users, and giving rights up.
ALLOWED(getuid), ALLOWED(geteuid), ALLOWED(getresuid), ALLOWED(getgid), ALLOWED(getegid),
ALLOWED(getresgid), ALLOWED(getgroups), ALLOWED(setuid), ALLOWED(setreuid), ALLOWED(setresuid),
ALLOWED(setfsuid), ALLOWED(setgid), ALLOWED(setregid), ALLOWED(setresgid), ALLOWED(setfsgid),
ALLOWED(setgroups), ALLOWED(capget), ALLOWED(capset), ALLOWED(seccomp),
ALLOWED(landlock_create_ruleset), ALLOWED(landlock_add_rule), ALLOWED(landlock_restrict_self),

// Signals.
ALLOWED(kill), ALLOWED(tkill), ALLOWED(tgkill), ALLOWED(pidfd_send_signal), ALLOWED(rt_sigaction),
ALLOWED(rt_sigprocmask), ALLOWED(rt_sigreturn), ALLOWED(rt_sigpending), ALLOWED(rt_sigsuspend),
ALLOWED(rt_sigtimedwait), ALLOWED(rt_sigqueueinfo), ALLOWED(rt_tgsigqueueinfo),
ALLOWED(sigaltstack), ALLOWED(signalfd4), ALLOWED(restart_syscall),

// Time, and waiting. Without a capability the two that adjust the clock only read it.
ALLOWED(clock_gettime), ALLOWED(clock_getres), ALLOWED(clock_nanosleep), ALLOWED(nanosleep),
ALLOWED(gettimeofday), ALLOWED(adjtimex), ALLOWED(clock_adjtime), ALLOWED(getitimer),
ALLOWED(setitimer), ALLOWED(timer_create), ALLOWED(timer_delete), ALLOWED(timer_gettime),
ALLOWED(timer_settime), ALLOWED(timer_getoverrun), ALLOWED(timerfd_create),
ALLOWED(timerfd_gettime), ALLOWED(timerfd_settime), ALLOWED(ppoll), ALLOWED(pselect6),
ALLOWED(epoll_create1), ALLOWED(epoll_ctl), ALLOWED(epoll_pwait), ALLOWED(epoll_pwait2),
ALLOWED(eventfd2),

// Sockets. rules.h has the calls that make them.
ALLOWED(bind), ALLOWED(listen), ALLOWED(accept4), ALLOWED(connect),
ALLOWED(shutdown), ALLOWED(getsockname), ALLOWED(getpeername), ALLOWED(getsockopt), ALLOWED(sendto),
ALLOWED(recvfrom), ALLOWED(sendmsg), ALLOWED(recvmsg), ALLOWED(sendmmsg), ALLOWED(recvmmsg),

// System V IPC and message queues.
ALLOWED(shmget), ALLOWED(shmat), ALLOWED(shmdt), ALLOWED(shmctl), ALLOWED(semget),
ALLOWED(semctl), ALLOWED(msgget), ALLOWED(msgsnd), ALLOWED(msgrcv),
ALLOWED(msgctl), ALLOWED(mq_open), ALLOWED(mq_unlink), ALLOWED(mq_timedsend),
ALLOWED(mq_timedreceive), ALLOWED(mq_notify), ALLOWED(mq_getsetattr),

// The machine.
ALLOWED(uname), ALLOWED(sysinfo), ALLOWED(getrandom),

#ifdef __x86_64__
// Older forms of those above.
ALLOWED(access), ALLOWED(alarm), ALLOWED(arch_prctl), ALLOWED(chmod), ALLOWED(chown),
ALLOWED(creat), ALLOWED(dup2), ALLOWED(epoll_create), ALLOWED(epoll_wait), ALLOWED(eventfd),
ALLOWED(fork), ALLOWED(futimesat), ALLOWED(getdents), ALLOWED(getpgrp), ALLOWED(inotify_init),
ALLOWED(lchown), ALLOWED(link), ALLOWED(lstat), ALLOWED(mkdir), ALLOWED(mknod), ALLOWED(open),
ALLOWED(pause), ALLOWED(pipe), ALLOWED(poll), ALLOWED(readlink), ALLOWED(rename), ALLOWED(rmdir),
ALLOWED(select), ALLOWED(signalfd), ALLOWED(stat), ALLOWED(symlink), ALLOWED(time), ALLOWED(unlink),
ALLOWED(utime), ALLOWED(utimes), ALLOWED(vfork), ALLOWED(modify_ldt), ALLOWED(get_thread_area), ALLOWED(set_thread_area),
#endif

#ifdef FOR_I386
// Its own forms of those above. The seal keeps socketcall from making sockets or setting their options.
ALLOWED(_llseek), ALLOWED(_newselect), ALLOWED(fcntl64), ALLOWED(fstat64), ALLOWED(fstatat64), ALLOWED(fstatfs64),
ALLOWED(ftruncate64), ALLOWED(lstat64), ALLOWED(stat64), ALLOWED(statfs64), ALLOWED(truncate64), ALLOWED(sendfile64),
ALLOWED(mmap2), ALLOWED(ugetrlimit), ALLOWED(waitpid), ALLOWED(sigprocmask), ALLOWED(sigreturn), ALLOWED(ipc), ALLOWED(socketcall),
ALLOWED(chown32), ALLOWED(fchown32), ALLOWED(lchown32), ALLOWED(getuid32), ALLOWED(geteuid32), ALLOWED(getresuid32),
ALLOWED(getgid32), ALLOWED(getegid32), ALLOWED(getresgid32), ALLOWED(getgroups32), ALLOWED(setuid32), ALLOWED(setreuid32),
ALLOWED(setresuid32), ALLOWED(setfsuid32), ALLOWED(setgid32), ALLOWED(setregid32), ALLOWED(setresgid32), ALLOWED(setfsgid32),
ALLOWED(setgroups32), ALLOWED(clock_adjtime64), ALLOWED(clock_getres_time64), ALLOWED(clock_gettime64),
ALLOWED(clock_nanosleep_time64), ALLOWED(futex_time64), ALLOWED(mq_timedreceive_time64), ALLOWED(mq_timedsend_time64),
ALLOWED(ppoll_time64), ALLOWED(pselect6_time64), ALLOWED(recvmmsg_time64), ALLOWED(rt_sigtimedwait_time64),
ALLOWED(sched_rr_get_interval_time64), ALLOWED(semtimedop_time64), ALLOWED(timer_gettime64), ALLOWED(timer_settime64),
ALLOWED(timerfd_gettime64), ALLOWED(timerfd_settime64), ALLOWED(utimensat_time64),
#else
ALLOWED(newfstatat), ALLOWED(accept), ALLOWED(semop), ALLOWED(semtimedop),
#endif
