import asyncio, getpass, multiprocessing, pwd, threading

assert os.getcwd() == os.path.expanduser("~") == "/work"
assert getpass.getuser() == pwd.getpwuid(os.getuid()).pw_name == "sandbox"
assert signal.pthread_sigmask(signal.SIG_BLOCK, []) == set()
assert "SigIgn:\t0000000000000000" in subprocess.getoutput("cat /proc/self/status")

write("/dev/null")
refused(write, "/dev/full")
assert open("/dev/zero", "rb").read(2) == b"\0\0" and len(open("/dev/urandom", "rb").read(2)) == 2
write("/dev/stdout", "out")
write("/dev/stderr", "err")

with multiprocessing.Pool(4) as pool:
    assert pool.map(abs, [-1, -2]) == [1, 2]
with multiprocessing.Manager() as manager:
    assert manager.list([1])[0] == 1
thread = threading.Thread(target=asyncio.run, args=[asyncio.sleep(0)])
thread.start()
thread.join()

orphan = subprocess.getoutput("sleep 0.1 >/dev/null 2>&1 & echo $!")
while os.path.exists("/proc/" + orphan):  # a zombie would stay for ever
    time.sleep(0.05)
